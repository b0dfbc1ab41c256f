# Stories whose scenes failed to come about after the merge

## Late frames, and a console that leaps over its revocation

Three stories ended with a check that their scene had come about. Each is now a `DRAWN_STORY`, and that check is its `need_scene()`. The simulator's check of every age, and the expectation of each verdict, count on every draw. Plots, seeds and times are as they were. The counts are failures on `EMBERLINE_DRAW` 0 to 19.

| story | before the merge | after it | once drawn | what a failing draw showed |
| --- | --- | --- | --- | --- |
| `StrangerStory.AVoterThatHearsOfItsSeatLateGivesNoAgeThatIsTooSmall` | 5 | 8 | 0, in three draws at most | The truck has its seat, but delivers nothing from the late frames, so there is no age to check. Nobody hears it, so it can ask for nothing that it lacks. Which frame it lacks was not traced. |
| `StrangerStory.ALateVoterGivesNoAgeThatIsTooSmallIfNoConsoleIsOnForAWhile` | 5 | 8 | 0, in three draws at most | The same, on the same draws: the two plots are one for their first 96 s. |
| `VerdictSeeds.AConsoleThatHasLeaptOverItsRevocationCallsNoCommandAccepted` | 0 | 1 | 0, in two draws at most | On all five seeds the console knew that it was revoked, and its command stayed `queued`, which is right. It got the command into the order in 58 of 105 runs, and called it `forged` in all 58. |

Twenty draws do not tell 8 from 5, or 1 from 0. No draw gave an age that was too small, or a wrong verdict.

## Two more, on real processes

Each failed once in a full run. Nobody else has read these changes.

| test | cause | change |
| --- | --- | --- |
| the audit's `only_a_caught_up_node_answers` | A node caught up between two polls, answered, and then its disk filled, which takes `caught_up` back. The check excused that only after a poll had seen the node ready. | **Weaker:** a status with a failing disk is no longer evidence. **Stricter:** a later read that is refused with `catching_up` now is. |
| tests of a 200-byte command that has only MACs | In a mesh's first 12 s such a command can take two frames and a signature, so no signature comes late. That hit 2 of 8 tries then, and none of 48 afterwards. | They wait those seconds out, and the swap's helper now checks the proof. |
