# A region that was cut off with consoles waited 9 s before it began to catch up

Found by the tester of the bounds (K59). In `cut-at-peak`, catch-up took 15 to 27 s.

**Cause.** A node that rows keep reaching is taken to be slow, not cut off, and does not leap. The region's own consoles had kept it fed. After the heal it gathered live rows until its neighbours dropped them,
and only then leapt and fetched the same commands again.

**Fix.** A long wait that ends in news of over 48 messages at once is a cut, rows or not.

With [the fixes of heavy load](stood-order-serves-no-lack.md), catch-up went from 23 to 6.6 s on seed 7 and from 10 to 6.5 s on seed 8, but from 15 to 20 s on the fresh seed 9.

**A second fix, undone.** Those 20 s were one node's: the other hundred took 8. The first news to reach it was the view that dropped its console. That moved its commit point by an old step, and so ended the long wait 0.3 s before the news of 166 messages.
It then gathered rows for 13 s. The last release takes 29 s there.

Counting such news for 2.5 s after a long wait took seed 9 to 8.4 s. But on some fresh seeds the whole region takes that old step, none of it leaps, and live rows bring it back as quickly as a refill and for less:

| seven seeds from 96400001 | catch-up, s | mean p99, s | mean cost |
| --- | --- | --- | --- |
| as it is | 7.3, 13.0, 6.9, 15.9, 7.4, 9.7, 9.6 | 18.4 | 0.538 |
| with that rule | 10.0, 9.2, 10.0, 11.4, 7.5, 10.1, 10.3 | 21.4 | 0.550 |

Ignoring such news just after a leap changed little. So the rule was taken out. The harm comes from a node that chooses otherwise than its neighbours, and the next thing to try is that such a node adopts a checkpoint that it overhears, but asks for none.

**Tests.** `CatchUp.RowsFromConsolesThatWereCutOffTooDoNotHideTheCut`. `CatchUp.OpenBugNorDoesTheOldStep…` and `OpenBug.AfterAShortCutAtThePeak…` show what is left.

## What the channel allows

A listener has 113 slots a second, and at 30% loss gets 79 frames if one neighbour at a time sends and all else is quiet. A region must also pass them on, and [the best schedules](../admission.md#how-far-from-the-floor) carry about 50.
Live commands take their share of either. Each limit is the backlog divided by what is left, so it is a floor that no protocol would quite reach. Measured times are of seed 9, and backlogs are rough.

| case | backlog | left, a second | limit | measured |
| --- | --- | --- | --- | --- |
| `churn` | 90, at one node | 69 | 1.3 s | 3.8 s |
| `quarter-restarts` | 50, at a quarter of the field | 40 | 1.3 s | 4.9 s |
| `blackout` | 190, at wiped nodes | 79 | 2.4 s | 9.9 s |
| `power-cuts` | 330, at wiped nodes | 79 | 4.2 s | 19 s |
| `cut-at-peak` | 180, in a region | 20 while the peak lasts, then 47 | 5 s | 20 s, and 7 to 16 on other seeds |
| `cut-long` | 870, in a region | 47 | 19 s | 44 s |
| `OpenBug.AfterAShortCutAtThePeak…` | 300, in a region | 20, or 50 if the consoles stop | 6 to 15 s | 12 s |
| `OpenBug.ARegionCatchesUp…AfterALongCut` | 600, in a region | 40 | 15 s | 35 s |

So the last three are out of the channel's reach, and `cut-at-peak` at its edge. A region gets about 20 missed commands a second.

## After a power cut

The times above are from before [an emptied unit kept back what it fetches](emptied-unit-takes-given-up-history.md). Such a unit now delivers nothing until it is current, so it also waits for the order to resume.
A throwaway build without that rule shows its share, on seed 9:

| case | catch-up | without the rule | the order stands for |
| --- | --- | --- | --- |
| `blackout` | 26.2 s | 10.6 s | 15.5 s |
| `power-cuts` | 34.9 s | 34.9 s | 29.1 s |

In `power-cuts`, the 20 wiped nodes boot at 90 s, and the order resumes at 114 s. Two that were looked at had stopped asking for entries by 100 and 106 s. Eighteen delivered their whole logs at once, between 114 and 122 s.
The last one sets the figure with or without the rule. It sent only about one request in two seconds, which was not traced.

No cure was tried. The rule prevents a wrong answer and the quorum's waits a fork, so 5 s is out of reach for a wiped node while both stand.
On 100 nodes, 18 wiped relays delivered 2.1 to 6.5 s after the new view reached them, eleven of them within 3 s. That is the 3.2 s by which a stamp can lead the time at a view's start.
A commit point within that lead may have been stamped before the node booted, so it proves nothing, and the wait stays. What delays the others was not traced.

An idle mesh has [a page of its own](idle-relay-misses-the-heal.md), and so has [a change of key](lost-key-answer-is-not-repeated.md).
