# Room in a frame: why peaks of real commands were slow

## The problem

A peak of 200-byte commands took under 4 s on the reference field, but 10 to 20 s in incidents, whose commands have 180 to 220 bytes. A throwaway probe followed each command, and printed each node's frames
and ranks once an epoch. The consoles' queues took under a second, except [at posts](crowds.md#a-pool-by-demand). The time went in the field: a node heard 54 frames a second, and only 20 were news.

A mix is as long as its longest fragment, and in a generation of 35 that is nearly always the longest possible. That left 176 bits, and a frame wanted more: on average 23 for its head, 52 for its report,
22 for receipts and 67 for its coding vector, before any watermark. So 30 to 45% of frames went bare, with no ranks, and 10 to 40% had a thinned mix. A node that lags needs a longer vector, so a lag fed itself.

The trials are in d104f33, "Trial: rival uses of a data frame's room, and of a post's slots". They play the 35 s around an incident's peak, without its faults, and fork into variants just before it.
Figures are geometric means of p99 over 6 to 18 fields. Single runs are chaotic, and a difference under a tenth is noise. Compare only within a table.

## What room is worth

Commands were shortened, and the room so gained was handed back a part at a time.

| free of charge | p99 |
| --- | --- |
| nothing | 10.0 s |
| receipts | 9.9 s |
| watermarks; or half of each explicit factor, as GF(4) would save at best | 7.6 s |
| the report | 7.1 s |
| the coding vector | 4.8 s |
| any 48 bits; 100; 360 | 6.1; 5.7; 5.2 s |
| nothing, but an oracle tells which mix is news to whom | 7.5 s |
| 360 bits and the oracle | 4.8 s |

So room mattered more than beliefs, and with enough of it they are nearly good enough.

## Options

With bodies of up to 231 bytes, as an 8-byte MAC would have made them:

| design | p99 |
| --- | --- |
| as before | 15.5 s |
| ranks in bare frames, alone | 15.5 s |
| every fourth frame leaves out its longest rows, and carries 100 bits of watermarks | 10.5 s |
| **long fragments in a generation of their own**, and five ranks a report | 8.9 s |
| the same with three ranks a report; with seven | 11.3 s; 8.6 s |
| the same, long from 206 bytes; from 218 | 9.4 s; 8.6 s |
| **and ranks in bare frames** | 8.2 s |
| for comparison, no command over 200 bytes | 5.8 s |

The first three rows are of six fields, and the rest of twelve. Each of these was later switched off alone, in the finished design:

| without | p99 | verdict |
| --- | --- | --- |
| ranks in bare frames | 8.4 s against 6.3 | kept |
| a second generation in a mix | 9.5 s against 8.0 | kept |
| letting such a pair go bare, twice running | 5.6 s against 5.4, and 7.4 against 7.1 | kept, narrowly |
| leaving long generations out of floods at moderate load | 4.3 s against 3.8, at 7 to 14 a second | kept |
| exploring a random generation | 8.7 s against 8.1 | kept |
| thinning by length | 7.6 s against 8.0 | removed in cc9572a, "Keep a post's slots for its commands, and the schedule still under overload" |
| passing over solved generations in a report with a NACK | 5.5 s against 5.4 | removed |
| the weight of overdue lacks, and guesses at ties under heavy load | the same at peaks; goodput 31.4 against 33.1 at 60 a second, one seed | kept |

## What failed

These had bodies of up to 228 bytes, and 14.1 s to beat.

- **A window within a generation,** so that no neighbour gets a row which it cannot describe: 13.3 to 15.5 s, whether ordered by column, length or solvedness. The fixed parts filled the frame before any vector did.
- **Generations of 64 stamps:** 11.5 s. Splitting by length halves a generation too, and frees most frames as well.

Letting a guess at a tie wear out under heavy load, as it does under light, gave 11.7 s there, and stayed. One lost row had kept the whole mesh sending its generation.

## What is left

Commands of one length would be a third quicker still, at peaks and at 7 to 14 a second (2.7 s against 3.8). A console could cut its commands into fragments of the mean length, but one that sends a command
a second would wait for the next or pay for another frame. That was not built. A load that is all long gains only the ranks in bare frames.
