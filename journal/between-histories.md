# What passes between two histories, and who gives way

**The problem.** [Declared histories](declared-histories.md) left four costs open. An outside tester then ran them on real processes, and found a fork and two losses that needed little or no fault. The fault search found a third loss in its first 500 fresh seeds.

## A new history at a side that works

`go-on --abandon-mesh` at the working side was meant to bring back relays that had halted with nothing to lose. On a line of 30 hops it spread a hop in 3 s. The far voters' 60 s of standing by ran out, they resumed, 69 accepted commands forked, and 19 of 33 units halted. Given at a unit that had just lost the mesh, it halted the whole mesh.

| option | verdict |
| --- | --- |
| Stand by for longer in a wide mesh | Any timer loses to a lossy link or a cut. Not built. |
| The first followers flood a halt before they leave | It shrinks the window to some seconds, but a cut in those still forks. Every `go-on` would flash `halted` at every unit. Not built. |
| Voters bind themselves on disk, and acknowledge that | Safe, but it needs a second kind of order, an acknowledgement, and a way out if the first node dies. Not built. |
| **No history begins at a side that works. A halted unit follows any working history that has all that it told** | The relays come back by themselves, and the mesh does not pause. `--abandon-mesh` is refused unless the node has halted, so its side stands still for good. It counts only as many as the history that it ends. |

Going back had one trap. The mesh's view may still name the unit's boot as a voter, and the unit has erased its votes. It would have voted as if it remembered them. So ordering gets a new boot, and the old seat reads as a wiped voter's. Only one place compares that boot with the radio's, and errs to the safe side. A console with an open command does not go back, since an earlier stamping of that command may be in the mesh's log.

## A history that nobody followed

Its record counted the nine of 14 that had answered the census. Its first node lost power before anybody followed, the voters turned up, and the mesh resumed. When that node came back, it halted all 13.

The count is now believed only while the history has the three voters that `go-on` waits for, or is in its first three minutes of one boot. Otherwise it weighs as one unit. Requiring the voters from the start does not do: a history that is begun to end a working one would be halted before its seats had filled. At first we took the seats from the count. But `--abandon-mesh` at a lone unit counts units that never answered, and its history then lost while they were being emptied (seed 71000193). So the record names its seats.

## Two more ways to believe a dead history

- **A stale disk passed for a working order.** The fork watch takes a commit point for fresh if it moves a second time after a boot. Lost units that start one after another do just that, as each brings a later disk and a later time. Three such units, with no quorum, halted a rightful history at seed 70001046. A history now works only for a unit that has the proof which `caught_up` rests on.
- **Evidence outlived its history.** Two units met a truck, which halted, and were then cut off. After 70 s they followed the truck, on evidence that was good for 100. It now takes an answer from after those 70 s.

## A revoked unit's calls

Calls are tagged under a key that every bundle gives, so a thief could say that any recorded history worked.

| option | verdict |
| --- | --- |
| Let keys pass between histories, and tag calls under the present one | A drill's key is refused for good reasons, so two working sides would never share a key, and never meet. |
| The asker lends its key, and demands that | A unit that was added since has no wrap of the older key. |
| Make only the echo under the key | The thief can put the challenge to a sound unit, and use that echo with another record. |
| **The whole call is proved under the later of the two keys, which is lent in the asker's wrap** | No unit that the asker has shut out has such a key. With equal keys it adds 4 bytes. Otherwise a call answers about three askers where it answered eight. |

A unit that has not heard of the revocation still believes the thief, as it does in all else. And two sides no longer meet through a unit that either has revoked.

## Events at a halted unit

They waited at the unit, and the manual's remedy, emptying it, then lost them. A border unit now hands its side's appeals over in letters, under the same borrowed key. We did not build the way back: a bulletin takes two frames, and is signed by a console that the halted side may not know. So a halted unit with an event costs the working mesh one small flood in about 15 s, until somebody deals with it.

This has a price. A forgotten card that halts also hands over an event that had waited since the drill. Nothing tells that from a cut-off sensor's, and to hide a true fire is worse.

## A swap that only the lost side saw

The survivors and the register are byte for byte the same as with the spare in its drawer. Taking every spare as put in would silence working gates, and taking none lets the old unit confirm. Disputing the id would need a new record to end the dispute. So `go-on` begins no history until it is told, for each such id, which it is. Only the newest bundle can be named, since the register keeps no other enrolment.

## What looks the same, and stays

| case | its harmless twin | what the product does |
| --- | --- | --- |
| A unit that was off first hears a lost unit, and delivers commands that were given up. | It starts in a paused mesh, where nobody went on. Every frame is the same, and there it must take an accepted "close". Waiting for a working order would withhold that, and would not help if the lost side works. | The entries are marked as catch-up. It halts with an alarm when it meets the history. Two stories in `go_on_stories_test.cpp` play the pair. |
| An emptied console beside a forgotten card lists the drill's events. | It stands in a paused mesh, or beside lost units, whose events are true. An age does not tell, since it leaves out the time for which a unit was off. | It passes none of them on once it has started over. |
| A swapped unit lacks its zone's commands from release 2.0.0. | It joined the zone after them. Only the old disk knew. | They read `unknown`, and the inbox gives `newest_off_roster`. |
| A console missed `new-incident`, and takes a command after a power cut, before it hears the mesh. | The command has waited there since the drill, and may be an urgent "open". | It is superseded, and its sender is told. |

## Why `revoke` missed two replacements

It had been patched to call the roll three times. A census acknowledges a batch by id and serial, and every unit began at serial 1. A replaced unit that still ran took its replacement's acknowledgement, or the reverse, and an answer was dropped. In the simulator 3 of 150 calls lost one. Each generation now begins at its own serial: 0 of 750. That was not the whole cause: without the patch, the sanitized test failed again in a full run, with both replacements unheard though they were voters. So the three calls are back, and the rest is untraced.

On the way we saw a console that restarted beside two such pairs go unheard for about 25 s, five times in about 2,700 restarts. We did not trace that.

## The fault search

A seed with `go-on`s takes about 1.4 s of a core, for 18 simulated minutes. A tenth of that went into setting OpenSSL's HKDF up, mostly for each look at a status. For one block it is one HMAC, which we now call directly. The rest is spread thinly over the nodes' own work, and most of it is the last act, whose five minutes of waiting are what the check is about. We left that.

| build | seeds with `--trait go_on` | failures |
| --- | --- | --- |
| d3f44dac | 500, from 70001000 | 1: the stale disks above |
| before the record named its seats | 200, from 71000000 | 1: the seats above |
| the rules of ab9570e9, on d3f44dac | 600, from 71000193 | none |
| ab9570e9, with the cuts that follow it | 312, from 72000000 | none |
| f6f8a4c7, also with `--trait revocations` | 120, from 73000000 | 1: the doubled command below |

So about 2,400 of the 20,000 have run, 1,032 of them with every rule here.

## Still open

- **A console can send a command twice** (seed 73000064). It had stamped it while cut off, and a history began that logged it. The console first met its old side, learnt that the stamp was void there, and queued the command again. Two seconds later it followed the history, and stamped it anew. It should remember each void stamp until the command is settled, and look for those in the new log. By reading, a retry key prevents it. It has since been [mended](last-wrong-answers.md) in another way.
- **A `take` that waits through `new-incident` holds its subject.** Only commands with targets have a span.

## What we got wrong

- **Events asked the order whether it had halted, from their constructor,** and the order is built later. A console that restarted with an event on its disk crashed. None of the stories that we had run did that. Events are now told.
- **The story of letters passed without them,** once halted units went back by themselves. Only removing each rule in turn showed that.
- **We meant to delete 700 lines, and added about 420.** The old formats' code could be gathered in `migrate`, but not dropped: a stored entry must keep its targets and its verdict. The largest cut that is left is `KeyCaller`, about 200 lines with its part of `KeyStore`. A history call now gives the same evidence, and lends keys, but merging the two is untried.
