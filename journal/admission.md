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
