# The budget did not hold the cost

Found by the tester of the bounds (K63). `rolling`, `newcomer`, `fades-3` and `blackout` cost 0.61 to 0.63, and so did over a quarter of the drawn incidents.
Every frame was put down to the rule that sent it, beside the balance at the time.

| what passed the budget | why it was not held | fix |
| --- | --- | --- |
| In `newcomer`, 43% of all frames were watermarks that other relays than forwarders hurried, in a debt of 40 | A small mesh's price stops at 8 | Past a debt of 15 they stop |
| Collections in `rolling` and `fades-3` | The wait grows only once a debt stands, of 10 to 25 frames. Over 400 commands that is more than the 0.02 that was left for it. A debt past 10 changed nothing | Commands earn 0.52, not 0.58, and debts of up to 15 count |
| A power cut | It costs more than a debt can hold, and wipes the balance | Commands earn 0.5 under load, not 0.555 |
| Empty frames while a backlog drains | Heavy load has no price | [See there](stood-order-serves-no-lack.md) |

The fixes were measured together. Cost, and p99 in seconds, on seed 9, which was not tuned on:

| case | before | after |
| --- | --- | --- |
| `newcomer` | 0.625, 3.0 | 0.566, 4.3 |
| `fades-3` | 0.618, 6.3 | 0.572, 7.0 |
| `blackout` | 0.824, 37 | 0.584, 22 |
| `power-cuts` | 0.662, 34 | 0.591, 28 |
| `cut-at-peak` | 0.756, 26 | 0.539, 21 |
| `rolling` | 0.645, 6.7 | **0.757**, 9.2 |
| `rolling`, three more draws | 0.602 to 0.612 | 0.571 to 0.574 |
| `steady-10` | 0.556, 1.9 | 0.517, 2.0 |
| `steady-3` | 0.549, 3.5 | 0.514, 4.7 |
| `steady-1` | 0.593, 5.4 | 0.550, 7.5 |

**Cost.** Light load is slower by one to two seconds, and a dead console is noticed that much later there.

## What is left

Of the 28 incidents of seed 3031 with the `disc` or bursty radio, 8 cost 0.61 to 0.65, against 9 at 0.60 to 0.66. So **the incidents that missed mostly still do.** Two went under the bound, and one over it.
Seven are long or uneven fields with 12 neighbours or fewer, where unicasts and asks alone take 0.06 to 0.14, and the eighth has a power cut. The bad draw of `rolling` spent 0.08 on notices, and was not traced.

In like incidents that were traced, at about three commands a second, floods drown the clocks on their way to the hub. The hub calls for them, which adds to the jam, and opens a vote on the part that it has.
What that vote leaves out is overdue, so the next collection starts at once. The planned wait then has no effect, and neither has the debt. No cure was tried.

| tried | outcome |
| --- | --- |
| a debt counts after 25 s, not 50 | `rolling` cost 0.01 less, but a minute at three a second took 6.4 s, past its story's 5 |
| in debt, heavy load leaves out frames that help nobody | not told apart from the noise, and too like [a trial that failed](../budget.md#tried-without-gain) |

A hundred nodes keep the bound at ten a second, but cost 0.65 at eight and 1.2 at four.

## No regression

On seed 2027, more incidents passed 0.6 than in the last release. Eleven were run on both: nine differ by under 0.02, either way, and one is 0.03 cheaper now.
Two of the nine crossed the line, from 0.595 and 0.582. The last has a power cut, whose safer quorum takes 22 s for 14, and went from 0.578 to 0.614.

Tests: `CostStory.*`, `Pricing.InADeepDebtOnlyForwardersHurryWatermarksInAMeshOfAnySize` and `CollectionWait.ADeepDebtThatStandsTriplesEvenAShortWait`. `OpenBug.TheCostHolds*` show what is left.
