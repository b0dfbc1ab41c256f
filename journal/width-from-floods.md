# The width, from the flood that begins a wait

## The problem

[The width](width.md) came from routes, which spread by 1.5 hops a second, and it counted as known 150 s after it last grew. Until then the waits for testimony assumed twice what was measured, or with a console off, that all nodes stood in one line. Its first readings were also up to a third too long, and each began the 150 s again.

A throwaway probe traced notices and views on a line of 734 nodes and 113 hops. Each figure is one run of seed 1, at `b68dc9ea` and on a trial of `b96b6c1d`.

| seconds | before | after |
| --- | --- | --- |
| from the first boot until the width reads 100 | 80 | 20 |
| until it is founded, with a console off | 160 | 74 |
| a power cut in its third minute: from the last boot until a new command is everywhere | 100 | 50 |
| of that, the wait for testimony | 76 | 33 |
| the width that it came to read | 103 to 151 | 103 |

With 48 consoles the young line had also dropped a live console, since its timeouts were still those of 37 hops.

## The rule

A flooded promise counts its hops, and a node that it reaches from further than the width says so. **The formula of the wait is unchanged.** While the flood runs, reports of more hops come back sooner than the wait can end, at the pace that the wait assumes anyway. So no state of "unknown" is needed. A ring that the cut has broken is now measured too.

| option | verdict |
| --- | --- |
| A shorter time until the width is known | [It had failed](width.md#what-to-measure) on thin lines, where routes stall. |
| The flood's age | A unit that boots late looks like width. |
| The raw count as a separate bound | The reference field of 15 hops counts up to 37, and the line 156. Every power cut would wait longer. |
| **The count as a width:** three quarters for a hop, five for one among few neighbours, less 8 hops | Chosen. |

| field | hops | width from the flood |
| --- | --- | --- |
| the reference field | 15 | under 30 |
| the line | 113 | 103 |
| a line one relay wide | 149 | 137 |
| a straight ribbon of three rows | 70 | 44, by arithmetic |

## The wrong guess

That was to replace the routes' first readings too. But on the ribbon every copy takes a shortest way, so the field did not pass for wide, and its story's p99 went from under 6.5 s to 13. So in a mesh's first five minutes a first reading still counts, up to 64 hops. One seed in three then still read 48, since the ways to consoles were discounted for an age that they did not yet have.

**Such a ribbon of over 100 hops is therefore underrated by up to a third,** until routes have measured it in three or four minutes. The wait then allows 100 ms a hop each way, where it otherwise allows 150, and floods took 35 to 60. A broken ring was allowed 75 before.

## Consoles that come and go

Stalls of 20 to 95 s had been seen before [batons](batons.md). Traced at `b68dc9ea`, on the same line five minutes old, with 20 consoles and two commands a second:

| | the slowest command | changes of view |
| --- | --- | --- |
| calm | 6 to 8 s | |
| a console dies, and its neighbours report it | 7.9 s | 1 |
| a console joins | 8.0 s | 1 |
| four die and four join, over 20 s | 11.3 s | 4 |
| a console dies with no witness | 28 s until the voters freeze | 1 |

What was left of the long stalls was the late founding, and [the census](one-census.md) that each new console calls. Waiting to gather the four changes into one would have lengthened the stall, so nothing was built for that.

**A death with no witness still stalls for three crossings at 75 ms a hop.** The wait behind the other clocks could do with two. That was not tried, since it needs many large incidents to show that no live console is dropped.
