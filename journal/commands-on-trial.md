# The rule for commands on trial

**Problem.** The judge of [standing](standing.md) had passed its model and 9,000 seeds of the fault search. Six wrong answers were known, and an outside tester with real processes and real gates found fourteen more in half an hour. None was in the judge's comparison. Nearly all were at the edges that the search does not reach: who counts as one giver, what a count stands for, and what a console says when it does not know.

## What was mended

| wrong answer | the rule that was wrong | now |
| --- | --- | --- |
| `send` ended with 0 for a superseded command, at a console with a gap | Not knowing counted as success. | A goal is reached once the console has judged the entry, or every target has obeyed it. |
| `/v1/log?target=7` said `applies` of what was superseded at 7 | A verdict was the reading node's. | It is as at the unit that was asked about: `superseded`, or `unknown` if the node cannot tell for that unit. |
| A zone grew after `expect_targets` was checked, and a gate opened that nobody was shown | The check was made once, at the console. | The entry carries the index at which the zone last changed there. A member must be one at both indexes. |
| A passed urgent "close" expired at the heir, and the older "open" ran | Rule 8 took "older" from the order of arrival. | It goes by the spans. That left a race, in which the "close" lapsed before the "open" had come. So an urgent command that was passed on is always logged. |
| A retry with no token followed an urgent "close" that shared only some targets, or was accepted already | Rule 8 logged the first try only in one case of four. | It does so whenever an urgent command that counts has passed it at any target. |
| An "open" over TLS undid a later `send close` after a short freeze. So did one with `waited_s`. | A plain request's count was the end of its span. | It is when the client's first bytes came, less the stated wait. |
| A pipelined "open" and "close" swapped | Counts rose only if requests were read in the order of their times. | Each millisecond remembers its last count. |
| A retry with `--to East_Gate` looked new | A token's checksum covered the targets as typed. | It covers the body and the urgency. |
| The broker's order was lost at each restart of the bridge | The giver was one connection. | Its name is in the retained mark, and changes only after a flood, when Mosquitto may reorder. |
| An "open" that was published again 15 s later undid a "close" | A message kept the giver if its `clock` was within 2 s of the newest *clock*. | It must be within 2 s of its earliest *arrival*. |
| `--pass-to` sent an "open" and left the routine "close" behind | Only an urgent command that stays held older ones back. | Any does, except that a routine one holds back no urgent one. |
| In a successor, an old "open" undid the inherited "close" | Inherited entries counted as older than every command. | A successor begins an incident at its time 0. |
| After the upgrade, only the first queued command of a topic stood | Former records had no giver. | Their console is one, and counts by the queue. |
| After a pause of a console's machine, its next commands read `expired` | A reader believed the source's step to be a later clock. | No lower bound believes in a clock ahead of the reader's own. On a radio it would have heard that one. |
| An urgent "close" from just before an emptied console's boot lost | Counting back from 0 gave no start. | It starts at 0, which still wins a doubt. |

## Options that lost

**For the zone that grows.** The roster's number has room in the entry already, but an enrolment has no number. Listing the shown units costs two bytes each, and ends at 256. Overriding the whole command would stop an urgent "close" because one more gate has joined. The index costs one bit where it is not used, and one to three bytes where it is. Its first form took the last *join*, and the test at once opened a gate that had left the zone and come back.

**For the old disk.** Logging every leftover with no time left would mark the stale "open" for all readers. But `act` runs no expired "close" either, so each restart would lose those. The disk is byte for byte that of a plain restart, the lost "close" was never more than `queued`, and `act` refuses an "open" of unknown age. So this went to the guarantees, with a story that runs `act`'s own logic.

**For a retry under the user's own key.** Giving no start to every keyed request without `first_try` would make each plain `curl` with a key lose for ever. A console that lacks the first try sees just what it sees for a new command, and so does `send`.

**For a "close" at a machine whose clock has just stood.** It is stamped before the console has opened one frame, so its stamp itself is too early, and no span can mend that. The neighbours cannot open its frames either, but it cannot take a stamp back without a cut. What remains is to wait for a frame before each stamp. That would add a round trip to every urgent command in a quiet mesh, for a clock that breaks the radio port's contract. It was not built.

**Not mended.** An entry of the last release has no span, and supersedes nothing. So an urgent "open" that never expires, and waits at a cut-off console through the upgrade, follows a later "close" that another console sent before the upgrade. The changelog asks to sign each console off first.

## Spans on the simulated medium

Two tests on real processes failed on a loaded host, and both were the product's fault.

- The medium makes up a lag of up to 500 ms. A node sees the lag only at its own readings, so an end could be that much too early, and a giver's second command lost to its first. Both ends now allow for it, if any lag has shown in the last 2 s. The readings on either side narrow that again. A command with an expiry gets no such allowance at its start, since a loaded soak then showed 7 of 3,950 expiring early. That cause is a guess, and one rerun did not show it.
- The medium stands for 1.5 s when a node is killed. A new command's wait was multiplied by the set speed all the same, so it was in doubt with a command of seconds before. A prompt command now starts no earlier than the last reading before it. Doing so for every command was exact, but then a retry outlived the deadline that its first console had counted on another medium.

A third fault showed once spans carried the machine's own clock. A node learns the medium's speed with its first turn, and forgot what was lost until then. A request from just after the boot then ended seconds before it.

A node still knows nothing of a stall before its own start. On a real radio the clock is the machine's, and none of this applies.

## Figures that were not wrong

The report did count a superseded command as unconfirmed. But a scenario's commands have no topic, so only an urgent one with targets can supersede, and no suite has those. No published figure changes. Such commands now have a count of their own.

## The code did not shrink

The aim was 1,000 fewer lines. The record of a command was written and read field by field, and is now one list of fields, which saved about 100. A zone's members at an entry were worked out in three places. A scan for unused names found four. The mends above added more than that.

What is left of earlier formats cannot go while stored data must open. Entries are hashed, and an import seals them again, so both their readers and their writers stay. Converting a console's records once would move their reader, and not remove it. That and the frozen judge are now in `core/migrate`.

One cut remains, of perhaps 80 lines. If every command had a tag, the search for look-alikes of commands with no key could go. That adds four to six bytes to those, and so needs paired runs.
