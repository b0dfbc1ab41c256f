# Admission: one total, shared by water-filling

## The problem

Without admission, idealised prototypes lost a quarter of their goodput in overload, and some lost all of it. Consoles must hold commands back, fairly,
with no node granting the right to stamp, and no slow node able to shut the mesh.

## Options

Each was built and run with 60 commands a second offered by twelve consoles. Forwarding improved at the same time, so the goodputs are not a fair race;
the sizes of successive batches, ideally a steady 37, are the telling figure.

| law | batches | goodput | |
| --- | --- | --- | --- |
| each console's pace falls linearly with the backlog | not traced | 26 to 27 with only 30 offered | the loop's gain grows with the number of consoles |
| each console's pace halves every 20 of backlog | 71, 67, 26, 26, 26, 41 | 18 to 24 | overshoots, and wide batches overflow recipes |
| a total of 38, shared | 19 to 51 | 25 to 28 | the weakest nodes fall whole batches behind, and mend slowly |
| **a total of 33, shared** | 27 to 41 with 30 offered | 30.2, 32.7 | |

Marks carry every console's count and outrun the data, so each console can tell how fast the others stamp. It takes the level at which it and all faster
ones would share what the slower ones leave. The total falls to nothing between backlogs of 70 and 190. In 30 s, five consoles that submitted 586, 283, 199,
159 and 140 commands had 115, 108, 108, 99 and 113 delivered.

Allowing 38 a second while the backlog is small, to clear a burst sooner, made the burst's p99 worse: 3.7, 6.5 and 4.6 s against 3.2, 3.8 and 3.9.

The total is a constant that suits 200-byte commands at 30% loss. On a kinder radio it leaves some capacity unused.

## Whose backlog counts

The worst backlog spreads with the reports. At first it faded by 4 at each hop, so far consoles saw up to 68 less than near ones, and a large value echoed
between neighbours: one relay that came back 360 commands behind held every console at its minimum for 110 s. It now fades with mesh time, at the same
slots everywhere, so an echo adds nothing, and it is capped, so any value stops mattering in about 5 s.

A node passes on its own backlog only while it takes in 6 pieces a second and its frontier is under 7 s old. A slower one catches up from the log. A
console always heeds its own backlog, which bounds the work in the mesh while the order is stalled.

## Length is not a queue

The backlog above was a count, with the commit point's age added. A strip 50 hops long holds about 140 fragments with no node lagging, so it was held to 12 a second.
Two throwaway trials had failed to mend that. Allowing for the field's length, by hops or by the age of clocks, took one strip from 46 to 14 s and collapsed fields with a neck.
A window, measured from each node's intake and least delay, found each field's pace but swung around it: 10.7 s against 4.5 at a steady 30 a second.

The next rivals are in 8644d1c, "Try rival rules for admission and for the choice of watermarks". Figures are geometric means of p99, over peaks on incident fields.

| a node's backlog is | p99 | behind a neck of one node, at 30 a second |
| --- | --- | --- |
| the count, or the commit point's age | 6.2 s | |
| its delay above its own least | 6.2 s | |
| the rows that it lacks | 5.8 s | |
| half the count | 5.5 s | goodput 0 |
| its lateness against its neighbours | | goodput 0.6 to 3.4: the neighbours are as late |
| **half the count, or its lateness against what is stable** | 5.6 s against 5.9, on 16 other fields | goodput 21 to 23 |

Watermarks outrun the data, so a node knows what the others have delivered. Length delays all alike, and only a queue makes one node late for that. The thresholds were doubled
instead of halving the count. Two whole incidents on long fields went from 66 to 18 s and from 62 to 23 s, together with the second generation of [batch-choice.md](batch-choice.md).

Shares are now counted in fragments; they had mixed those with messages, so long commands got too much. Totals of 36 to 42 gained nothing, so 33 stands: **the limit of a long
strip is now its forwarding, not its admission.** Weak links use the same law at half the thresholds, with equal results; a total of 18 there, in place of 12, was worse.

## A console that waits for slots

On one strip, admission had room while the busiest console sent two frames a second for 15 s. It asked for slots by what it stamped, and it stamped only what its one slot could send.
It now asks for up to four more, by the share of the last second in which commands waited for slots. Five incidents with a peak went from 19.8, 22.3, 10.6, 7.3 and 7.1 s to 16.8, 12.1, 7.3, 6.4
and 5.8; 24 bare peaks on other fields did not change (a geometric mean of 5.4 s either way). At a post of nine or more consoles the same rule took one incident from 27 to 97 s, so there the pool alone decides.

One console alone at 30 a second is at the limit of its twelve slots, which also carry its mends: p99 was 2.7 to 11 s over 16 seeds, and in two runs a lost row stalled the order for 3 to 6 s.
Two throwaway trials mended sooner. Distrusting a report that passes a generation over as solved changed no run, and overruling neighbours that had not reported lately gained nothing.

The share of time spent waiting was at first averaged over a hundred of the console's own slots, which is ten seconds; it now takes 1.5 s. Below heavy load a console also asks while its old rows fail to get out.
Beside a second mesh, the worst of 24 seeds went from 66 to 5 s. Under heavy load the same sign is mostly false, and gained nothing.
One stall of a lone console was traced: it spent its spare slots on its newest generation, while an older row was only probably lost. Those slots now go to the best offer. Seeds 201 to 204 still take up to 9.8 s.

## The pace, again

With [more room in frames](room-in-a-frame.md), a total of 40 carried 32.8, 36.2 and 35.4 of 60 a second, against 33.0, 33.8 and 33.5 at 33. Throttling from a backlog of 50, so that the queue would find the pace,
gave 22.2, 31.5 and 33.8, though hunger spoiled the first. At peaks a total of 43 changed nothing (4.8 s either way). The backlog answers seconds late, and a queue lowers what the field carries, so a loop that must build one
to find the pace loses what it finds. The constant stays, as a ceiling under which the backlog rules.

Lateness counts 65 a second instead of 50, which is what the commit point's age once counted. The backlog had also missed the fragments of messages that only watermarks had named:
a peak of 1,024-byte commands fell 17 s behind unchecked. Counting them took it from 57, 59 and 54 s to 52, 46 and 49.

## How far from the floor

A throwaway search finds the best 32-slot schedule of a field, rated by its least cut; it ignores reports and faults. The floor is the p99 of one queue at that rate, which never passes 0.4 s, and 50 ms
for each hop from the furthest console, which is what an idealised planner took on the reference field. Times are the calm p99 of single whole incidents, at bb4926b and at d424393, so other changes lie between too.

| seed, incident | best schedule carries | floor | before | after |
| --- | --- | --- | --- | --- |
| 1, 4: a strip with a post of twelve | 49 a second | 1.2 s | 18.9 s | 7.6 s |
| 1, 14: scattered, thin | 42 | 1.2 s | 11.4 s | 12.4 s |
| 2, 15: a strip of 1,000, and a fire | 52 | 2.7 s | 17.0 s | 19.9 s |
| 2, 40: a strip with hilltops | 35 | 1.2 s | 60 s | 56.7 s |
| 3, 2: scattered, with a post | 37 | 1.1 s | 22.8 s | 10.7 s |
| 3, 3: a short strip | 52 | 1.0 s | 30.1 s | 7.7 s |
| 3, 27: scattered, with a post | 40 | 1.1 s | 16.2 s | 11.2 s |
| 3, 35: a strip | 52 | 2.0 s | 10.4 s | 8.1 s |
| 901, 10: a strip of 1,000, with a post and hilltops | 37 | 1.9 s | | 19.5 s |
| 901, 19: scattered, with a post and a blackout | 40 | 1.1 s | | 7.3 s |
| 901, 28: lines, with a post | 53 | 0.9 s | | 7.1 s |
| 902, 8: a strip with a post, and a fire | 50 | 1.2 s | | 12.7 s |

So most stand at four to ten times their floor. A hop under load takes about 0.1 s, and the order crosses the field three times, so 3 to 4 s pass with no queue at all. In the scattered fields that were traced,
the rest was a pocket that took in 20 fragments a second. In the strip with hilltops, the claims span its width, and it carried 12 to 18 a second: its queue had formed before the peak. The two with a fire were not traced after it.
