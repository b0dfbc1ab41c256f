# Tests replaced with the inbox's debts and the units' events

| test | what became of it |
| --- | --- |
| `test_open_bugs_of_swaps.py`, and `test_a_gates_reader_gets_a_late_signed_close...` | Both are cases of `test_an_inbox_gives_a_late_signed_close_once...`, which also checks followers, repeats and reports. |
| `test_its_inbox_neither_waits...` asked that the cursor stand still | It may move now. The test asks that nothing be given and the command stay owed, and as before that it come. |
| `SwapStory.ACommandOfAnotherTopicEndsTheWait...`, `AReaderStillWaits...` | The inbox no longer waits. The same e2e test holds the first promise. The second story keeps its check of the alarm. |
| The audit's reader of the inbox | It records the place in a cursor. It left late entries out, until [the second reading](second-reading-of-the-mends.md). |
| `test_roster_past.py`, and the long horn of `test_unit_conditions.py` | Their gates have no program, and now say so after 45 s. The first leaves that event out, and the second looks at the siren's alone. |
| `test_moving_buttons.py` | One failed on a slow host, most likely since a census moved the rows and the page rightly refused the tap. The tests of taps now hold the table and the status still, date a tap by the change that it follows, and meet passing words in the page itself. The double tap on Send waits for "accepted" in place of the log. |
| `test_a_new_close_never_borrows...` | On a slow host its "open" was too near the "close" to be surely later. It waits 3 s first. |
| "All 7 units are well" | "were well". |

## Made stricter, after the second readings

| test | now |
| --- | --- |
| `test_forecast.py`, the camps | Each size must take its own branch. The large one must queue up at 12 a second for 60 s, in place of 15 for 30. |
| `test_forecast.py`, the square and the line | `light_wait_s` and `commands_per_s` are held against longer runs. The first try took one run, and failed: the line was forecast 10 s and took 2.6. Eight seeds took 2.6 to 13.2 s, so the wait is held against eight. |
| `tests/soak/test_seeds.py` | The xfail that could not fail is gone. `unknown_without_cause` and `loser_is_told` now fail it. `installation_unknown_without_cause` is not judged there, as before. |
| The soak's `loser_is_told` | Once an answer has `superseded_at`, exactly those receipts must be `cancelled`. A `delivered` passes only before that, or in a log's record or a table of units. |

## A second reading of two changes by others

- **`test_board.py`, the banner of a later start (5fbc1d05): as strict.** It skips only the words "Checking the units…", and the first other banner must be the exact one. A page whose table never became fresh would time out.
- **`test_gate.py`, the command that the mesh held up (69f3d644): as strict as before, but weaker than its name.** The new wait only restores the scene. But the test takes `expired` as well as `failed`, and did so before. With `expired` the command was never stamped, so no gate had to refuse it. `Gate`'s tests of `act` hold that promise, on a model of the node.
