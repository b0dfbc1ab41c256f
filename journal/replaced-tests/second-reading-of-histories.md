# A second reading of the tests replaced for histories and for luck

A model that wrote none of these changes read them, from 65145115 to 0cad908a. It built and ran nothing, so each finding comes from the text alone. None shows a fault in the product.

## Weaker than the promise

| check | what can now pass | how to narrow it |
| --- | --- | --- |
| A final command is saved by a majority (`saved_copies.cpp`) | Every stamp up to a history's start is exempt, on both sides of a cut, and even if no disk has the command. The page does not say the last. Its age then counts from the history's start, which is too late. | Exempt a command only if the history's first node has saved it, and date it by that write. |
| Lost voters that return as a quorum (`go_on.cpp`, `rival_histories.cpp`) | The last act first notes what each unit has delivered after their return and one more step. An entry that is taken back at that very meeting goes unseen. `check_accepted` knows only the act's own commands. The checks on ages, verdicts and catching up are off. | Call `check_logs()` before `opening()`. Give `check_accepted` the earlier accepted commands too. |
| A unit that must be emptied raises an alarm (`has_delivered_more`; **not listed**) | The search empties a unit by its history's fields, whether or not it has an alarm. An operator sees only the alarm. | Require the alarm before emptying. |
| No node goes back to an older key (`revocations.cpp`) | The page says "an emptied unit". The code excuses any unit that has delivered nothing. By the manual, the trial ends once it sees an order work. | Also require that it started empty, and that its key was still on trial. |
| A node has delivered all (`progress.cpp`; the cursor in `SimulatedHost::boot`) | The node's own `first_index` is believed. One that wrongly skips the log at a boot passes. | Excuse only a node that is set to start at the present. |
| A live command is never called expired (`age_check.cpp`) | The page says "an urgent entry". The code asks for no urgency and no restart, only for fields that the console wrote. | Require a restart of that console since the submission, and one of rule 8's two cases. |
| A console awaits the right receipts (`roster_check.cpp`) | The page lists `forged`. The code also skips every entry whose verdict is not `applies`, and all were checked before. **Not listed.** | State what is awaited for the other verdicts. |
| `test_forecast.py`, the camps | It failed, and its load went from 10 to 15 a second. The product's line is at 12, so a false "overloaded" passes for a site that carries 12 to 14. Neither size is pinned to a branch. | Offer 12 a second for longer, and say which branch each size must take. |
| `test_forecast.py`, the square and the line (**not listed**) | The fitted figures rightly went. But nothing now checks that `light_wait_s` is right, or even given. `commands_per_s` is only ranked. | Hold both against a longer run, as the busy wait is. |
| Every recorded miss can fail (`limits.toml`) | Nothing is eased, but the aim is partly missed. The fifteen hops' `resumed_s` still cannot grow, since a worst of `inf` makes the median's margin infinite too. Its share fails only at a median a quarter lower, and the traced regression cost 5%. For the one relay and the weak links, the bound on the worst share is below 0. The one relay's median may fall from 0.23 to 0.006. | Bound the median by itself, and cap a share's margin at a part of its value. Make `EveryStoryWithAMissHasOneThatCanGrow` ask for a bound that can be crossed. |

Two smaller points:

- The rule `testify-before-going-on` left `revocation_rules.toml` with its code, and no page says so. `GoOnStory.ACommandThatOnlyTheGoneHeldKeepsItsPlace` stays, but no rule now shows that it can fail. Add one for the testimony before a history.
- `retrial.py` compares with the build before, and then says to record the miss. Small losses can add up that way, also in a promised row. Compare such a row with the last release.

## As strict

- `limits.toml`: no limit, seed or recorded miss was loosened. Nine rows are tighter, and five are new.
- One process a seed: the same code judges the same figures, and a missing file fails.
- Both uses of `need_scene` ask for timing, not for a promise. An expectation that fails on any draw still fails. No seeded story calls `expect_open_bug` in its own body.
- `.ci/run` and `scripts/`: no step is gone. A remembered pass of lint depends on the source, its headers, flags, settings and packages.
- The stories in which a halt took the place of an alarm, and those that lost their marks as open bugs.
- `LapsedGoOnStory.TheMeshResumesWheneverItHearsOfANeedlessOrder` and `InterruptedGoOn` lost an excuse each. The latter, and `VotersThatReturnResume…`, try fewer moments, as listed.
- `test_roster_after_go_on.py`, `test_voters.py`, and the drill's promises in `tests/audit/drill`.

## Follows from an approved break

- The deleted tests of leaps, dead ends, chosen views and split calls.
- The two that `order-of-histories.md` calls weaker: a unit that hears a lost one first, and the event of a halted unit. The guarantees state both.
- A second `go-on` after the first node dies; `--abandon-mesh` to bring relays back; survivors that sign the whole roster as their count.
- A successor's inherited "close" and held sector; a swap that leaves the key as it is.
- `GivenUpRevocation`, whose record the register now hands over.

The test of a spare from 2.0.0, and those of `--unawaited`, changed with the product. The design of histories covers neither, and says to keep that option. Their approval was not checked.

## Not read

- The deleted tests in `histories_test.cpp`, `dead_end_test.cpp`, `log_sync_test.cpp` and `transport/sync`, and the bodies of most successors. They were judged by the pages alone.
- The tests of commands, `act`, the page and events, with the rest of `tests/audit` and `tests/e2e`.
- Most callers of `--unawaited`, and the build cache.
- Whether the search's pinned seeds still reach their scenes.

## What was narrowed since

| check | now |
| --- | --- |
| `saved_copies.cpp` | A command is exempt only if it is in the very write with which a history's first node begins, and is dated by that write if no disk had it before. The register no longer tells the check anything. |
| `rival_histories.cpp` | It notes what every disk has delivered before the lost voters return, and checks the logs right after. Commands that were accepted before the last act must be in the log that is kept. The checks on ages, verdicts and catching up are still off in that act. |
| `go_on.cpp` | A unit is emptied only if it has delivered more, and also says so in an alarm. |
| `revocations.cpp` | A unit may go back to its bundle's key only if its folder was new, and had seen no order work, at the look before. |
| `progress.cpp` | A first index above 1 fails, unless that folder has held the order to start at the present. |
| `age_check.cpp`, `roster_check.cpp` | Narrowed with the checks of commands, in 57630db8. |
| The rule for testimony | Not added. The story still passes if nodes ignore testimony, since its console has the command in its log. The rule needs a story in which no survivor has seen that command become stable. |

The forecast's tests, the recorded misses and `retrial.py` were not touched here.
