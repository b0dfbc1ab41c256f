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

The rule for stragglers went in fe8c0f0, "Let guesses wear out, and drop the rule for stragglers". With sole suppliers valued properly, camps joined by thin roads did as well
without it: 4.5 to 4.9 s against 4.6 to 5.6.

## A second generation

(A batch is now called a generation.) With admission out of the way, one long strip still carried about 22 fragments a second. A throwaway oracle, which read the neighbours' true rows,
chose each slot's generation and gained nothing: a peak's p99 was 10.8 s against 9.8. So stale beliefs were not the cause. In a long field the rows that flow east belong to other generations
than those that flow west, and a frame of one generation serves one side only. An oracle that could mix two took a peak of 180-byte bodies from 9.3 to 5.7 s.

| rule for a second generation | result |
| --- | --- |
| the best two, at any size | 7.6 to 5.1 s at 180 bytes, but 15.7 s at 220: the longer coding vector displaced reports and watermarks |
| only where it fits (0277058, "Mix a second generation, admit by lateness, and drop random access") | a node that lacks both can solve neither: 5.6 to 13 s at a steady 30, against 3.0 to 4.2 |
| **only where it fits, and scored as each neighbour would use it** | peaks on 16 fields 5.9 to 5.3 s (geometric mean); 3.1 to 3.9 s at a steady 30 |

The gain depends on room. Over the same fields, with bodies of up to 224 bytes it was nil at first; 6 bytes shorter gave 5.1 s, and 12 shorter 4.7.

## Guesses that wear out

A tie in an unsolved generation counts as part of a lack. Three nodes of a line that all lacked the same row therefore sent each other 600 frames apiece, and drowned the one link
that could bring it. Each symbol sent on a guess now makes the next worth 0.7 as much, and guessing ends after 3 s. Camps cost 0.90 instead of 1.03 (measured at 0.6, which cost up to 1.4 s of p99).
