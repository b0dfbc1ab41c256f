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
Seven are long or uneven fields with 12 neighbours or fewer, where unicasts and asks alone take 0.06 to 0.14, and the eighth has a power cut. The bad draw of `rolling` has [a page of its own](voter-restart-forces-view.md).

In like incidents that were traced, at about three commands a second, floods drown the clocks on their way to the hub. The hub calls for them, which adds to the jam, and opens a vote on the part that it has.
What that vote leaves out is overdue, so the next collection starts at once. [Cures for that](#longer-waits-do-not-cure-it) gained little.

| tried | outcome |
| --- | --- |
| a debt counts after 25 s, not 50 | `rolling` cost 0.01 less, but a minute at three a second took 6.4 s, past its story's 5 |
| in debt, heavy load leaves out frames that help nobody | not told apart from the noise, and too like [a trial that failed](../budget.md#tried-without-gain) |

A hundred nodes keep the bound at ten a second, but cost 0.65 at eight and 1.2 at four.

## Longer waits do not cure it

A probe printed the hub's votes in incidents 09, 21 and 34 of seed 3031. It showed two faults:

- **The wait follows a debt too slowly.** In 21 and 34 it stayed at 1.5 to 3 s for up to half a minute, in a debt of 20 to 30.
- **A collection often takes two votes and two flashes.** The first is opened on a part. Mostly the hub then had every clock, and lacked a message; the earlier guess, that it lacked clocks, was the rarer case.

Twelve settings were run on ten incidents of that seed (08, 09, 14, 18, 21, 22, 27, 31, 32 and 34), once each. One incident's cost moves by about 0.02 with any change. None was kept.

| setting | mean cost | over 0.6 | mean p99 when calm, in seconds |
| --- | --- | --- | --- |
| as it is | 0.598 | 6 | 7.8 |
| *patience:* before a vote on a part, a repeat or a fallback to floods, all wait longer by half of what the wait exceeds 2.5 s | 0.595 | 5 | 8.0 |
| *prompt debt:* each frame of debt past 6 counts twice, and at once | 0.589 | 4 | 8.8 |
| both | 0.592 | 5 | 9.9 |
| prompt debt, and a collection waits for 32 messages, not 16 | 0.582 | 3 | 9.3 |
| all three, and waits of up to 8 s, not 6 | 0.581 | 3 | 10.5 |

- **Incidents 09, 21 and 27 stayed over in all twelve,** at 0.608 or more. In 09, once the wait is at its longest, floods take 0.39 to 0.46 a command and all else 0.11 to 0.18. No wait shortens a flood, so the cure must lie in [its floor](../budget.md#the-floor-of-a-flood).
- **Prompt debt slows an even field that keeps the bound.** `CollectionStory.AMinuteOfThreeCommandsASecond…` took 7.1 to 7.7 s, past its 5, in all seven settings tried, even where only a debt past 22 counted. Its hub sees a debt of 29, as deep as in the dear incidents.
  That is more than the whole field can owe at a cost under 0.6, so the consoles' balances are a poor sample there. A hub that knew the field's mean could tell the two apart.
- **Catch-up may suffer.** Incident 18 has a power cut. With prompt debt and no patience, its first heal took 9 to 11 s in three settings of four, against under 1 s.

## No regression

On seed 2027, more incidents passed 0.6 than in the last release. Eleven were run on both: nine differ by under 0.02, either way, and one is 0.03 cheaper now.
Two of the nine crossed the line, from 0.595 and 0.582. The last has a power cut, whose safer quorum takes 22 s for 14, and went from 0.578 to 0.614.

Tests: `CostStory.*`, `Pricing.InADeepDebtOnlyForwardersHurryWatermarksInAMeshOfAnySize` and `CollectionWait.ADeepDebtThatStandsTriplesEvenAShortWait`. `OpenBug.TheCostHolds*` show what is left.
