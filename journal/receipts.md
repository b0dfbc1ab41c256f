# Receipts

## The problem

A target must answer a console that may have moved, restarted or be out of range. There are no routes, so any answer is a flood.

| option | why not, or why |
| --- | --- |
| receipts as commands in the order | every target would be a source, and there are 32 at most |
| a notice for each command and target | two floods each, and the bulletin grows with the load |
| one notice a target: "delivered through N" and its last reports | a later notice makes up for a lost one; chosen |

## Holding notices back

100 nodes on a grid at 30% loss, over MPL, 30 commands at one a second, means of three seeds. Each target's application reports within
0.1 s. The rival is the same code with both waits set to zero. Commands without targets cost 2.02 frames a node there.

| waits | targets | notice frames a command and node | submit to "done" |
| --- | --- | --- | --- |
| none | all different | 1.28 | 1.68 s |
| 0.5 s for the report, 2 s between notices | all different | 0.83 | 1.41 s |
| none | one gate | 1.20 | 1.70 s |
| 0.5 s, 2 s | one gate | 0.46 | 2.39 s |

Waiting saves a third of the frames, and is faster too, when targets differ. A busy gate answers 0.7 s later for under half the frames.

## Retiring them

Neighbours whose bulletins differ keep talking, so all must drop the same notices. Timers differ between nodes and restart with them,
and mesh time stops in a power cut. The log's tip is the same wherever the mesh has settled, so a notice's version is its author's
tip, and a node keeps the 256 highest that are within 4,096 entries of its own. A property test offers notices in opposite orders
and compares the bulletins.

## From floods to unicasts

With receipts counted, a flood for each put nearly every incident over its cost. Hellos now carry routes to consoles, and the notice is left for receipts that a console asks for.
Figures are from 600 nodes on tuning seeds. Unless a commit is named, the rivals were throwaway trials.

| design | result |
| --- | --- |
| each hop keeps the receipt until the next has it, in its own slots, and floods it if stuck (`7d073a8`) | 24 to 30 frames each; confirmed in 6.3 s at three a second and 9.5 s at ten. Under load its retries and floods fed each other: a hilltop incident took 54 s, or never finished |
| borrowing slots at any load, as clocks do | at ten a second it drowned the data, and cost rose to 1.4 |
| whoever is nearer carries it on, unacknowledged | lost 3 to 5% |
| taking carrier of the right shape for an acknowledgement | lost 1.4 to 2%, and each loss waits for the console to ask: 26 s |
| **borrowed slots in free air, and otherwise riding on data frames, downhill** (`30851bd`) | none of 884 lost; about 5 frames of its own and 85 rides; confirmed in 4.0 to 4.3 s at either load |

Riding is slow where frames are full: at a dense post under peak load, confirming takes tens of seconds. In one of 37 incidents of seed 101, a fire on weak links
that also slowed the order to 55 s, five commands were still unconfirmed when the run ended.

The benchmark's judge finds a command's targets by its millisecond and console. Where two commands share both, it takes the one without targets for unconfirmed.
In 26 incidents of seed 3 that explained all 17 such commands.

## The tail of confirmation

Splitting the confirmation time of six incidents showed two tails. In a peak, receipts took 6 to 7 s where they usually take 2, since one rider a frame went to the oldest, even if it had
been heard from nearer. And at light load 0.5 to 2% were lost, most on fields with hilltops, and each then waited 25 s for its console to ask. Figures are geometric means over incidents of seeds 1 to 3, of throwaway trials.

| 14 incidents with a peak, at `f08f2ff` | confirmed p99 | everywhere p99 |
| --- | --- | --- |
| as it was | 10.3 s | 5.27 s |
| those not yet heard from nearer go first, and take a frame of their own after 0.5 s, not 1.2 | 8.1 s | 5.79 s |
| and the others do not ride at all | 9.9 s | 6.80 s |

A thinner flood loses more receipts, whose holders then take frames. On an earlier build, holding all receipts back until the peak was over gained the commands only 6%, and never riding lost them a third.

| when a console asks, 31 incidents at `eadac59` | confirmed p99 | everywhere p99 |
| --- | --- | --- |
| after 20 s | 11.7 s | 6.24 s |
| after three times the longest recent wait, within 4 to 20 s (with the new order of riders) | 12.1 s | 7.07 s; two incidents passed 59 s |

That rule measures, and still loses: when the air fills, waits grow faster than the measure, every console asks, and the answers are floods. So a console asks early only where few entries have followed the command.

| 24 incidents, with long and short generations | confirmed p99 | everywhere p99 |
| --- | --- | --- |
| after 20 s | 12.1 s | 5.42 s |
| **after 5 s if under 20 entries followed** | 10.6 s | 5.42 s |
| **and the new order of riders, with a frame of their own after 0.75 s** | 9.9 s | 5.28 s |

One cause of the losses showed in a story of 100 nodes. A holder at a dead end claims to be ever further away, so that others take the receipt on. It then heard a copy from a node between its true and its claimed distance,
and took that for progress, while that node still counted on it. The obvious cure (`647bf8fe`, "Take no copy that comes back for a receipt's progress") judged progress by the true distance, and had a node take a receipt back from the one that it had left it with.
It mended the story, and was a disaster under load. Where the air is jammed every holder seems to be at a dead end, and the mistaken acknowledgement was all that ended the search. Twelve congested incidents went from cost 0.54 to 0.70, and two never finished.
Confining it to air that is not heavy still cost 0.66. Its sends had lost their bound, since two holders could revive each other.
What stayed is bounded: a node takes a receipt back once, for three sends at most, and never in heavy air. That mends the story too, and on 13 congested incidents changes nothing beyond noise (p99 6.84 and 6.85 s; confirmed in 9.95 and 9.68 s).

## From riding to handing on

A probe timed each receipt from its target's delivery to its console. In free air that gap was 0.25 s. In busy air it was 2 to 4 s at the median and 5 to 9 s at p99, for up to 54 frames of its own and 100 to 250 rides.
A receipt takes some 100 bits, which a frame of a long command seldom has to spare. So most hops waited 0.35 s for a ride that did not come, and a flood that nobody could stop ran on for seconds after the receipt had arrived.

The floor, in own slots: a way is about 10 hops, and the first of two hearers has a slot within about 50 ms. That makes 0.5 s and 13 frames.

**Now a holder sends in its next own slot, and only a 24-bit acknowledgement rides.** The first table above rejected much the same idea. That trial flooded a receipt when it was stuck; this one never does.
These are tuning runs: the busiest 25 to 36 s of incidents, with no faults. Cells are the gap's median and p99 in seconds, and frames for each receipt. `760285a6` keeps the trial and its switches.

| step | lake of 250, peak | lake of 600 | strip of 250 | `targeted-10` |
| --- | --- | --- | --- | --- |
| riding | 2.0, 5.3; 10 | 2.9, 6.9; 46 | 2.3, 8.4; 17 | 1.7, 4.0; 22 |
| three named next hops | 1.1, 21.8; 13 | 1.5, 4.9; 22 | | 1.1, 5.3; 15 |
| name those that can hear this slot | 0.9, 3.8; 13 | | 1.2, 5.0; 17 | 1.0, 2.8; 16 |
| any nearer node may take a repeat | 0.9, 2.7; 13 | 1.2, 3.9; 23 | 1.0, 2.9; 16 | 1.0, 2.9; 17 |
| **or a first try, with shorter waits, and other slots after three tries** | 0.6, 1.9; 16 | 0.8, 2.1; 25 | 0.8, 2.3; 18 | 0.7, 1.8; 19 |
| that, with no riding acknowledgements | 0.6, 1.8; 23 | 0.8, 2.0; 42 | 0.7, 2.5; 26 | 0.7, 1.7; 35 |
| only repeats open to all, borrowing the least used slots too | 0.8, 3.6; 15 | | 1.3, 4.9; 25 | 0.9, 2.7; 23 |

The second row's tail came from own slots that always collide at the same listeners, so that repeats failed alike. Borrowed slots collide more still. In free air unicasts stay: handing on took 0.8 s there, not 0.25, and cost 0.559, not 0.543.

**A wrong guess:** the level falls at every hop, so the time at which all copies end seemed needless. But under a burst to a zone, records were full or forgotten and copies passed for new: 14,540 frames in 10 s, half a minute after all was confirmed. The end is back.
With a frame every 24 slots in heavy air, a zone's receipts also held commands up for 4.2 s on one seed. At 48 that is 1.5 s, and the gap's p99 grew by 0.4 s at most.

**One unicast in about 350 vanished,** and its console asked 5 to 20 s later. Two had drawn the same serial near one console, so a node acknowledged the second with the first's progress. Serials now have 16 bits, not 14, which should make that four times rarer. It was not measured alone.

Fresh seed 7411, at `5413f16d` and with only this change on top, before the ration of 48. Each is one run.

| run | confirmed, median | p99 | calm p99 | cost |
| --- | --- | --- | --- | --- |
| `targeted-3` | 3.0 → 3.1 | 6.0 → 5.3 | 5.9 → 5.4 | 0.509 → 0.504 |
| `targeted-10` | 3.3 → 2.3 | 5.6 → 3.9 | 2.1 → 2.4 | 0.521 → 0.523 |
| incident 1: strip, consoles die | 5.7 → 4.7 | 23.8 → 15.7 | 7.2 → 6.9 | 0.636 → 0.532 |
| 2: strip, fire | 21.6 → 15.9 | 67.7 → 51.1 | 56.3 → 49.5 | 0.725 → 0.716 |
| 3: strip of 250, peak | 5.2 → 4.1 | 20.3 → 11.2 | 9.4 → 10.8 | 0.453 → 0.441 |
| 4: lake, power cut | 5.3 → 3.8 | 25.0 → 20.8 | 6.9 → 7.2 | 0.598 → **0.627** |
| 5: lake, peak, fire | 5.3 → 3.9 | 76.5 → **86.2** | 34.5 → **50.2** | 0.502 → 0.506 |
| 6: `sinr` | 4.2 → 3.4 | 7.9 → 5.7 | 4.8 → 4.7 | 0.913 → 0.911 |
| 7: lake, short commands | 3.4 → 2.9 | 6.2 → 5.5 | 4.3 → **5.8** | 0.514 → 0.517 |
| 8: lines, peak, restarts | 4.9 → 3.1 | 10.2 → 6.4 | 5.6 → 4.9 | 0.549 → 0.533 |

The median p99 of confirmation fell from 22.0 to 13.5 s. What is left is mostly delivery, since confirmation counts the commands that a fault held up. The losses in bold are not traced.

With the lanes and the new rule for rounds as well, on fresh seeds 7421 to 7423, `targeted-3` is confirmed in 4.03, 4.25 and 3.49 s at p99, so **two of three miss the required 4 s**. Its delivery takes 3.61, 4.31 and 3.56 s. `targeted-10` is confirmed in 3.55 to 3.79 s, and delivered in 2.03 to 2.35.
