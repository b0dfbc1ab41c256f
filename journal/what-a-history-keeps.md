# What a new history keeps, and how `go-on` declares it

**The problem.** A `go-on` without a quorum gives up the end of the log. That end may hold a revocation, an added gate or a swap whose tool had ended with 0. The old `go-on` sent changes of the roster again if it stood at a console, and otherwise printed in capitals what to run. Until somebody did, a stolen unit was back in, and a zone was confirmed without its new gate.

## How the lost records get back into the log

| option | verdict |
| --- | --- |
| The tool sends them through a console afterwards, as before | It fails at a relay, or if the tool is switched off. Commands come first meanwhile. Deleted. |
| The first node saves them and spreads them as notices. Every console holds its commands until its log has them all | This was the plan. It needs a hold in the console's queue that lets only admin records pass, and one round of the order for each record. The record counts only numbered orders, so nothing would hold commands back for an enrolment. Not built. |
| **The first node appends them itself** | It is the only voter for that instant, and an admin record needs no console's proof. They join the write that begins the history, so no command can precede them. It took one parameter of `Order::begin_history`, and a view with no source that ends a few stamps later, to make room. |

The node checks that the orders reach the record's count, and that the pages open the record's key, before it changes anything. The API takes one record a request, so the tool sends the enclosures first, and the daemon keeps them in memory until the record comes.

## The key

The register drops a key's pages once the key is confirmed. Signing them again looked free, since the key derives from its order. But the wraps depend on which units have enrolled since, so two nodes could hold different pages under one number, and their notices would never agree. So if the first node is not on the newest key, the register signs a later one. Every follower's key is then earlier than the record's, which is also the simplest case of the rule for following.

A node that is on the newest key may still lack its pages, if it had the key from an answer and then lost touch. It could then give no follower a wrap, and its history stayed alone for good. The fault search found that on a line. Such a node now takes the enclosed pages, or refuses, and the tool then signs a later key.

## The count

Only consoles could call a census, and one of up to 40 s ago passed for new. `POST /v1/roll-call` works at any node, and counts only answers to a call after the request. The tool renews the order to gather every 20 s while it waits, since voters stand by for only 60.

The first version waited for three voters whenever three units answered. One of them was a unit whose replacement the new history logged in its first entry, so the tool ran out of time. Such units no longer count.

## What the stories did not show

- **A history that counts under half the roster halts nobody.** On real processes, a lost console returned to three survivors of seven, could not follow, and only said that it was paused. It now raises the alarm that a halted unit has.
- **A unit that had delivered the entry after the base could not follow,** even if the first node had appended that very entry from its proofs. The fault search met it once in 330 seeds. Calls now confirm the hash at that place.
- **Units with one or two neighbours were slow to meet.** Two lone consoles both accepted commands for five minutes, and a retired unit's calls were ignored, so that nobody behind it followed. Four of 226 seeds with changes of the roster showed it. [The calls](declared-histories.md) were mended.
- **A gap at the end.** Once a node could begin a history without the tail that a dead first node took with it, the records in that tail still counted as logged, and the tool waited for the gap for ever. Both now go by the base.

## Notices need not name their history

Receipts and admin records carried their history in their notices' keys, since two histories shared one frame key. Now nothing of another history opens, so a node only forgets its receipts when it moves, and hands on the admin records that it had placed past the entries that it keeps.

## The fault search

Its checker knows one log, and a needless `go-on` makes two. Copying the checker for each history would have had to share submissions between the copies. So that checker stands down for a last act, which has four plain checks of its own: no unit takes an entry back, none differs from its own history, no two histories that meet both accept, and the manual's remedy brings every unit back with all that its console had called accepted.

## Still open

- **A swap that only the lost side knew.** `go-on` [must be told](between-histories.md#a-swap-that-only-the-lost-side-saw). The new unit's call could carry its enrolment, but a recording of that would displace a working gate, and a dead unit makes no calls.
- **`--lose-through`.** A node with a gap cannot begin a history, since the log has no way to hold a hole. That case still takes a successor.
- **A lost `new-incident`** counts only at its own index, so it cannot be enclosed. The register notes where it began, and `go-on` says to run it again.
