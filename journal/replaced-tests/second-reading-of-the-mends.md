# A second reading of the mends to commands, histories and gates

This is a model's reading of `d3f44dac` against `18d7f0dc`. It wrote none of those changes, and built nothing. It ran only the tests that it changed and one small audit, on programs that others had built.

No limit in `limits.toml` was eased, and no seed was changed. Two recorded misses became smaller, and none is new.

## Found by running

- **A node that restarted with an unacknowledged event crashed, at every start.** `Events` asked the order whether it had halted, before the order was built. Two tests of `test_roster_past.py` showed it, and pass since `f6f8a4c7`.
- **The inbox still loses a late command that has no topic,** once any later command has come. An empty topic also stands for one that is not known. Its known issue had left as mended. It is back, with a test that must fail.

## Weaker, and narrowed by the reader

| check | what got through | now |
| --- | --- | --- |
| The audit's inbox | Any late entry: one given twice, another unit's, or one after a later command. | The reader records all that comes, and the last that it had. A late one must be its own, and later than that. |
| The audit's `dated_from` | It is right for the original. But a second copy counted from the first copy's last answer, which excused an early expiry. | Each copy counts from its own start. |
| `test_roster_past.py` | Any event that ends in "is not ready", from any unit. In the timeline, any further event. | Only those of the three units that have no program. |
| The long horn | Any event of another unit. | Likewise. |

## Weaker, and told to their authors

| check | what gets through | how to narrow it |
| --- | --- | --- |
| The search's remedy for rival histories, **not listed** | It signs one seat and the whole roster's count, at any unit. The tool signs up to three seats, and only at a halted unit. So the search plays no remedy that an operator can give. | Sign as the tool does. |
| `expect_in_the_mesh`, `expect_survivors_on` | Any number of alarms for a halted neighbour, whether or not one has halted. | **Done** in `46234a5a`: one at most, and only while the lost unit has halted. |
| `AMeshThatHasGoneOnListsNoEventOfTheDrill` | A drill's event that still waits at the forgotten unit now reaches the mesh. No story plays that. | Play it beside its twin. |
| `ip_network.cpp`, **not listed** | A greeting is charged 512 bytes, and may now have 1,024. | Charge its true size. |
| `Givers`, **not listed** | It asks the product's own `ends_before`. If that says too little, the model excuses it. | **Done** in `00854dbe`: the former comparisons stand beside it. |
| `ItRefusesWhatItHasNoWayOrNoRoomFor...`, **not listed** | Its bound went from 1,000 to 2,000, and the room to 1,024. | **Done** in `63b956c1`: it is 1,025. |
| `Zone.TheMembersAreNotAskedWhileTheyWaitTheirTurns`, **not listed** | It repeats the constant of 25 s. | **Done** there too: a new test holds it against a member's longest wait. |
| The new row of the forked ribbon | Its limit on the cost is 1, where the promise is 0.6, and it plays three seeds. | Record a miss of 0.6. |

The three gaps of histories are now listed in [their page](between-histories.md#gaps).

## Weaker, and left

- **The audit does not ask that an owed command ever comes.** It did not before either.
- **`test_moving_buttons.py` holds the table and the status still.** So "an event moves no button" no longer meets the row that an event now makes `unchecked`.
- **`test_a_new_close_never_borrows...` waits 3 s more.** The guarantees put two givers that are so near in doubt, so some wait is fair. But the medium's stall at a kill was mended later, and nobody has tried a shorter one.
- **The forecast's light wait** passes from half the best to twice the worst of eight seeds, which is 1.3 to 27 s on the line. It was widened after it failed. Nothing checked that figure before.
- **`SpanCheck`'s new demand of width goes by the vaguest try at a console** (`6e25a1e4`, not listed), even if that was not refused. It had no such demand before, and its check of truth is the same.
- **The mutant `testify-before-a-history` was added, survived, and was taken out.** Its author says so. No test holds that rule.
- **The budget's twelve tests went with their code.** None now asks that a spot which spends nothing learns of a far debt. `Pricing` and `CollectionWait` follow the new design: news needs savings, and a deep debt is 40 frames and must last. Only the stories' costs hold the promise.

## As strict, or stricter

- **Listed:** `AgeCheck`, `RosterCheck`, `SavedCopies`, the late start, the key on trial, the soak, the camps' forecast, the swap with no console, `NeedlessGoOn`, the swap stories, `Giving` and the tokens. The deleted tests of `--abandon-mesh` went with the order, which is now refused in a test.
- **Not listed:** `ASavedStartIsLowered...` and `CommitTrail`'s 600 that became 620 follow the mend, and are as exact. The open bug of two givers became stories that pass. The other tests of `ReceiptForwarder` were ported to parcels, and an acknowledgement rides four times. The search empties its lost voters earlier, while they are off, by the same draws. The other mutants were only fitted to the code. Orders that named a unit as `replaced` name it as `revoked`, with the same expectations. `HaltedValley` now makes sure that its valley stays halted.
- The changes for overload on weak links, and for batons, only added tests.

## What left the known issues

| row | verdict |
| --- | --- |
| A swap with no console; a posted state; an `act` that never starts; a damaged entry that held the inbox; `expired` after a pause | Mended, each with a test. |
| A late signature in the inbox | **Only for commands with a topic.** See above. |
| An old disk's queued "open" | The argument holds: the disk is that of a plain restart. `act` refuses it, and another program may not. |
| A drill's events | It holds, since a forgotten unit and a cut-off one send the same. But the effect has grown, from an emptied console to any. |
| Zones' commands from 2.0.0 | It holds, if only the old disk knew. The answer is `unknown`, and not wrong. |
| A timed "close" with no console in reach | It holds. |
| A dead unit, a dead voter, a cut-off relay | They moved to the delays. That is fair now that the banner says "were". |
| A command before its console has heard the mesh | **It holds only in part, so a row is back.** A console that stays out of reach for longer than it was off could know. And the twin needs a clock that stands, which the product disregards for a command's age. |

## Promises that became weaker

- A retry under the user's own key, and `expired` for one try only: a console that lacks the other try sees the same either way. Both hold.
- An MQTT message is in doubt from its `clock` on. That is all that the bridge knows.
- Both sides accept commands for some seconds after they meet. That corrects the words.
- A final command on no disk moved to the known issues, which is the stricter place.
- The warning of a "close" under 5 s before a timed "open" went. The reader first took that for a loss, and was wrong: `act` waits until the order has passed the start.

## A new wrong answer

The fault search saw a console send one command twice across a `go-on`, at seed 73000064. It is a known issue now, but has no test.

The row on frequent commands to zones became milder with the waves. Its figures were not checked.

## Not read

The product's own changes, but for the inbox's. The tests in new files, and most new tests in old ones were only skimmed.
