# A fourth reading of the changed tests

These changes came after `56c0dba4`. Someone who wrote none of them read the diffs. No seed, limit or planned load changed.

| test or check | judged | why |
| --- | --- | --- |
| The audit's own scheduling group, address and waits | As strict. | The sensors now wait only for the events that the judge demands. `revoke` is given longer when it asks for that. |
| The audit's missing scenes | As strict. | A run that met no refusal or supersession failed as "untested". It now sets that scene afterwards, and the same rules judge it. |
| The audit's battery rule | Looser where it was wrong. | Two true reports can have one age by chance. What the old rule refused passes only if the recorded mesh times bear both ages out. A planted false age is still caught. |
| The audit's packed commands | As strict. | A command that shares a signed frame must now be authenticated, where it had to be not. |
| The drill's "loses only to one that may be later" | Looser where it was wrong. | A stall rightly widens a span into the scene before. That counts only if the recorded wait reaches so far. |
| The soak's `unknown_without_cause` | **Looser.** | It has three more excuses, each read from the record: a stall of the host, a follower's lag, and clocks that have not joined since a power cut. They excuse only the answer `unknown`. |
| The soak's `loser_is_told` | Looser where it was wrong. | If nobody read an entry's final verdict, the sender may know of more losers than the readers did. It may never know of fewer. |
| A soak that ends unsettled | **Looser.** | It passes if no judged rule broke. A run that never settled in a long calm had passed before too, since the test judges no rule that needs speed. |
| The soak's `caught_up_stays` | Stricter. | A failing disk excuses it only while the disk is full, and 6 s after. |
| The silent test of a siren and a relay | As strict. | It had pinned the bug that left units of unknown kind out. |
| The crew's race | As strict. | The stop that a call-off causes was passed over before too, by its words. |

## The other real-time tests on an overloaded machine

The sanitized end-to-end suite ran once at a load of about 200 on 32 cores. Two of its 1,025 tests that could run failed, and neither was changed.

- `test_requests_that_reach_a_frozen_console_keep_their_time_and_their_order` got `queued` for a command of 1 s that had waited 1.1 s on the wall. It assumes that the medium keeps at least the wall's pace, which such a load can prevent.
- In `test_a_command_submitted_as_a_freeze_ends_gets_its_whole_expiry` the console's port refused the connection after the thaw. The process left no message, and did not unwind. The cause was not found, and 24 more runs under the same load passed.

## A list of losers that was too short

The outside check found a console with a gap in its log that named only some of the units at which its command was superseded, and did not say so (soak seed 73002). A command's answer now has `may_be_superseded`, as an entry has. The soak's `loser_is_told` lets a list be short only beside that flag, as it let it be null before. The author of the fix changed that rule.
