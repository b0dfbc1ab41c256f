# Beliefs, and which batch a slot is spent on

## The problem

The first version carried 24 to 27 commands a second of 30, with a few nodes stuck on old batches, and was very sensitive to how much older batches were
favoured. Printing every batch's ranks four times a batch showed two opposite faults. With a strong preference for old batches, the mesh did one batch at a
time and idled between them. With a weak one, the mesh carried 38 a second while single nodes starved.

## What a rank tells

A throwaway probe compared a sender's beliefs with its neighbours' true rows, under overload:

| the sender's rank, less the neighbour's | chance that its symbol is news |
| --- | --- |
| truly 1 or more | 0.99 |
| truly 0, the sender still short of the batch | 0.35 |
| truly 0, the sender has solved all it knows of | 0.02 |
| *believed* 6 or more, the sender has solved all it knows of | 0.14 |

Ranks themselves are good feedback. The fault was their age: a sender overhears under half of what a neighbour gets, so a believed lack of 5 was truly
about 1. Feedback for each console's pieces would have cost more bits and gone stale just as fast, so it was not built; nor was a closing tally for each
batch, since ties between solved nodes hardly ever hide anything.

## Options

Pieces a second reaching the average node, 60 offered, one seed, in the order tried. Each was one run, and runs differ by about 2.

| rule | intake | what went wrong |
| --- | --- | --- |
| trust old reports | 25 | phantom lacks of old batches |
| discount by the report's age alone | 28 | nodes that seldom report starve |
| discount by age over lack, with a fat tail | 31 | the last row of a batch takes seconds |
| the same, overdue lacks weighted up to 256 times | 22 | the fat tail takes over, and whole regions lag |
| **a sharp tail, overdue lacks up to 4 times** | 30 | |

The starving nodes turned out to have another cause: their only slot collided at every neighbour, so no report of theirs was ever heard. See
[slots.md](slots.md).

## Ablations

30 a second for 25 s; p99 in seconds on two seeds. The second seed has a badly heard console, which stalls the order for 4 s at the start.

| change | p99 |
| --- | --- |
| none | 3.5, 7.9 |
| lacks never go stale | collapses to 17 a second |
| no preference for older batches | 6.5, 15.3 |
| no weight for overdue lacks | 4.0, 10.3 |
| not knowing which slots collide at which neighbour | 3.9, 8.5 |
| no credit for ties while the sender is short | 3.5, 8.8 |
| no symbols on random batches (6% then) | 3.2, 7.4 |

Random batches cost speed, but are what mends a lack that no report shows, so they stay, at 2%. Tried without gain, and removed: weighting neighbours by
their total lag; not discounting a lack that no other neighbour could mend (3.2, 8.1 against 2.9, 7.6); and reports that skip complete batches while the
order stalls (p99 4.2, 4.0 against 3.9, 3.9 when a console dies at 20 a second).

## Thin places, at 10 a second

A frame's value is the number of neighbours that it helps, so a node with one forwarder was never worth its price, and fell seconds behind. On the worst
of four random fields:

| rule | p99 in seconds |
| --- | --- |
| at first | 14.7 |
| neighbours of a straggler use every slot, one batch at a time | 4.7 |
| and a neighbour counts for more the fewer other forwarders it has | 2.9 |
