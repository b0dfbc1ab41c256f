# A strict search again

**Problem.** [A reader](replaced-tests/third-reading.md) found that the fault search had been eased in five places. Each was restored, and the search then ran on fresh seeds.

| check | now |
| --- | --- |
| The remedy emptied any unit of another history. | It empties a unit only if that has halted. The one other case is a unit that the kept history does not outweigh, and its own alarm must ask for it. |
| A gate that had once started at the present could skip for ever. | The search notes its first index once the order is spent, and blames any later one. A node that was made to skip again failed 2 of 300 seeds. |
| No order to abandon a history came at a working unit. | About one order in nine comes late, and finds its unit in any state. |
| Two wide bands could stand in for the fixed batch at any rare branch. | They count only for sweeps. |
| Seed 4102002684 had no story. | `SeatStory.FourEmptiedVoters...`: the order pauses, nothing forks, and `go-on` ends the pause. |

A census's row must again fall silent once its call has ended, and the largest rider is held against a frame. Beside the longest label and four echoes of clocks, it fits only with the brief label, to which the link layer falls back.

## What it found in the product

| seed | what happened | now |
| --- | --- | --- |
| 5100015032, 5100022050, 5100069024 and four more | A paused unit stood for good beside a working history, with no alarm. The alarm looked only at the latest history that the unit had ever met. That one was dead, or the working one was earlier. The old remedy had emptied such units unasked. | The alarm names the history that is in range. |
| 5100048066 | An urgent command expired at its console, while an older urgent one stayed. That one was past its expiry too, and was kept for a third that might be older still. So a stale "open" could be sent, and the later "close" not. | One that stays counts as open for the others. |
| 1210001, on 2 of 60 draws | A view change never ended. See below. | Cured. |
| 5100089041 | Two histories both accepted commands, with only halted units between them. A halted unit never says that its history works, so the two do not meet. | Open, as `halted-between`. The check stays, so the search will report it again. |

## A rank that could not be reached

Two consoles of five nodes were emptied, and the rest lost power. The node in the middle had stayed on, and held rows that were tied to the emptied consoles' fragments. Nobody had those any more.

It had 11 rows of one generation, and its neighbour 10, among them two messages that it lacked. Outlines are compared only between equal ranks, since the lower node asks until it is level. But the eleventh row had 22 terms, and no frame could describe it. So the neighbour never drew level, and never sent anything. The first guess, a message that ordering had refused, was wrong.

| a higher rank counts as a tie | the two stuck draws | 32 consoles return from islands, seeds 4 and 6 |
| --- | --- | --- |
| never, unless this node holds more | never recover | 74 and 72 s |
| once a rank has been out of reach for 20 s | 76 and 27 s | **not recovered after several times the usual run** |
| **and nine NACKs have brought no row** | 76 and 27 s | 74 and 72 s |

The second row was landed before that story had ended, and was wrong. In an overload many lacks grow old while rows keep coming, and the likely cause is that neighbours then answered each other without end. A story that runs long is a result already.

## What was wrong in the search

- **The kept side may lose.** Emptied units can join it to a side that outweighs it, and it then halts, as it should. The operator now keeps the winner (5100007025, 5100009036).
- **"Accepted, but the order has skipped it"** looked like a loss (5100015058). One voter had entered a new view and delivered 31 entries, 22 ms before it was destroyed with seven others. The new history gave those up, as `go-on` may, but the first act knows only one log. It no longer destroys the only node that knows the newest view. The last act plays such cases, and can judge them.
- **An emptied unit's status hides its first index** until it has seen the order work. The first form of the check on skips did not wait for that.

## Two rules that had no test

**A checkpoint goes before an emptied neighbour's inventory.** The scenes had failed since only pressing notices, such as pages of keys, go before a checkpoint, and only a node with few slots falls behind. With 20 such pages and five neighbours, `Notices.EmptiedNeighbours...` never gets a checkpoint through without the rule. With it that takes 74 s, since an inventory that comes between two requests is still answered.

**A hill's census riders wait.** Only the recorded seeds of [its story](idle-slots.md#under-a-hill-it-does) hold that. A scene of a refill during a census took 7.0 s for 8.6, over eight seeds, which is too little for a test.

## Not mended

`stray-event` could be cured if a console kept its own event until it had seen its order work. But `AnEmptiedUnitBringsTheMeshNoEventOfTheDrill` demands that an event of just that kind is not listed. One of the two promises would have to go, so it is no small rule.

## Seeds

Each batch had seeds of its own. They began at 5,100,000,000, where the drawn traits may include givers.

| build | drawn traits | `givers` | `go_on` | with `givers` | with `revocations` | failed |
| --- | --- | --- | --- | --- | --- | --- |
| the strict checks, in their first form | 450 | 450 | 180 | 180 | 120 | 42 by the check on skips, and 3 by the kept side |
| those two corrected | 1,050 | 1,050 | 420 | 480 | 480 | 6 with no alarm, the expired command, and the last voter |
| the first mend of the alarm, and the rank's first rule | 750 | 750 | 300 | 240 | 240 | 1 with no alarm |
| the expired command mended | 150 | 150 | 60 | 120 | 120 | 0 |
| `69b8cf33` | 450 | 300 | 120 | 120 | 120 | `halted-between` |
| `7b4f6910` | 300 | 300 | 120 | 120 | 120 | 0 |
| **`3f8d51fb`** | 450 | 450 | 240 | 180 | 180 | 0 |

That is 11,310 seeds, 4,260 of them with `go_on` forced, but only 1,500 on the last build. So the aim of 20,000 on one build is still missed. Three of the 42 were played again. Four of the seeds with no alarm were not traced, and pass with the mend.

Seed 3071200246 comes from another search, and still fails: a gate with one neighbour does not open. That fits the known issue `clock-unshared`.
