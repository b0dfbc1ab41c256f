# Where the time goes

The main job on the brief's field: 600 nodes, 12 driving consoles, 17 hops, 30% loss, and commands of 200 bytes. The program is `d3f44dac`.

**Nodes wait. At ten commands a second they compute, send and write for 7% of the time together.** A typical command takes 13 to 26 times what the radio needs, and nearly all of that is coordination which the cost promise keeps slow.

```sh
scenarios/make.py out --seed 5101 steady-1 steady-10 peak steady-30
emberline-trace out/steady-10        # simulated: all that is on the air, to within a slot of 8.85 ms
bench/node_cost.py out/steady-10     # 600 real processes: computing and disk
```

## The table

Seconds from the submission. "Typical" is the mean of the middle half of the commands, and "slowest" that of the slowest 1%. A cell of three gives when half, 90% and the last of the nodes were that far.

| | one a second, typical | slowest | ten a second, typical | slowest | the peak, typical | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| **the least that this radio needs** | 0.11 | 0.11 | 0.11 | 0.11 | 0.11 | 0.11 |
| **delivered everywhere** | **2.84** | **4.48** | **1.45** | **1.86** | **1.80** | **3.23** |
| have the message | 0.32, 0.48, 2.41 | 0.32, 0.51, 2.69 | 0.44, 0.65, 0.85 | 0.39, 0.57, 0.79 | 0.61, 0.88, 1.29 | 0.55, 0.80, 1.18 |
| know that it is stable | 2.52, 2.63, 2.81 | 3.89, 4.00, 4.48 | 1.24, 1.34, 1.45 | 1.58, 1.70, 1.86 | 1.51, 1.63, 1.76 | 2.75, 3.01, 3.23 |
| have delivered it | 2.52, 2.64, 2.84 | 3.89, 4.00, 4.48 | 1.24, 1.34, 1.45 | 1.58, 1.70, 1.86 | 1.51, 1.63, 1.80 | 2.75, 3.01, 3.23 |
| the tail, from 90% to the last | 0.20 | 0.48 | 0.11 | 0.16 | 0.17 | 0.22 |
| *the first 90% waited for* | | | | | | |
| the console's stamp | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 |
| the message | 0.31 | 0.33 | 0.41 | 0.37 | 0.58 | 0.52 |
| all clocks to reach a voter | **1.61** | **2.81** | 0.21 | **0.53** | 0.29 | **0.89** |
| a majority of votes | 0.35 | 0.44 | **0.45** | 0.49 | 0.43 | **0.89** |
| the outcome to come | 0.22 | 0.25 | 0.14 | 0.17 | 0.17 | 0.40 |
| an earlier message, or their disk | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| *the last node lacked* | | | | | | |
| the outcome | 57% | 100% | 100% | 100% | 78% | 100% |
| this message, or an earlier one | 42% | 0% | 0% | 0% | 22% | 0% |

The peak is 30 a second for 10 s, amid 80 s of three a second. All of this table is simulated, with one run for each load.

| share of a node's time: mean, and the busiest | one a second | ten a second | 30 a second | measured on |
| --- | --- | --- | --- | --- |
| computing, of one core | 0.3%, 0.5% | 1.1%, 2.3% | 1.4%, 3.9% | real processes |
| a write under way | 0.1%, 0.1% | 1.6%, 3.7% | 1.9%, 7.5% | real processes |
| synced writes a command | 0.36, 0.74 | 0.55, 1.17 | 0.20, 0.80 | real processes |
| sending | 0.4%, 3.0% | 4.3%, 10.3% | 2.2%, 6.8% over the whole `peak` | the simulator |
| receiving frames that arrive whole | 3.1% | 32.2% | 16.1% over the whole `peak` | the simulator |
| none of those | 96% | 61% | | |

The processes ran on 32 cores of an AMD EPYC beside some 30 simulations, on fields of seeds 6101 to 6103. All 600 shared one disk, and a unit's card is slower. Their radio was the medium's model.

## How the least time is counted

No frame is lost, collides or waits for a slot, and each takes the fewest hops (`bench/trace/least_time.h`). The console saves the command in 5 ms. It crosses up to 17 hops at 6.9 ms each, and the node saves it. Meanwhile clocks and votes travel in frames of 16 bytes, at 1 ms a hop, and are hardly ever the later.

No protocol can reach that within the promise, since it needs every console to beacon all the time. Two limits lie nearer:

- **The promise.** At one a second it pays for 360 frames a command. A flood takes 205 and hellos 24, which leaves about 120 for a collection of 350 to 400. So three or four commands must share one, and the oldest waits 3 s.
- **The channel.** At ten a second a node already hears whole frames for a third of the time, and lost or colliding ones on top. So each hop waits for a slot of its own, about seven slots where the limit counts one. A command needs three crossings in a row, each of about half the field: message and clocks, votes, and the outcome.

## Why the last were last

No node is a slower machine, and none had a fault.

- At one a second, the slowest commands are the first to wait for a collection. Their last node gets the outcome 0.5 s after most, which is about what it takes to notice a missed flash and ask for it. The last node to get a *message* is 2 s behind on purpose: it does not ask before the outcome, since later floods mend most lacks for nothing.
- At ten a second, the slowest are the load's first three, which start in collections, and its last, whose outcome has no frame to ride on. The last nodes have few neighbours: 4 and 7 for the two most frequent, against a mean of 12.
- In `peak` the slowest lie outside the peak itself, in the spells of three a second. There a chance cluster ends collections, and watermarks ride on too few frames.

The tail is a tenth of the time. So neither less work nor spreading it would help, and only the coordination can: the wait for collections, and the hand-over to riding.

## Against the last release

`65145115` against `d3f44dac`, simulated on seeds 6101 to 6103, as p99 and cost. Between them lie the new rule for commands and the new histories.

| | the release | now |
| --- | --- | --- |
| `steady-1` | 4.24, 4.62, 4.39 s; 0.584, 0.585, 0.585 | 4.68, 4.74, 4.23 s; 0.586, 0.585, 0.584 |
| `steady-3` | 3.28, 3.85, 3.31 s; 0.570, 0.549, 0.576 | 3.34, 3.63, 3.51 s; 0.578, 0.556, 0.578 |
| `steady-10` | 1.81, 1.63, 1.76 s; 0.547, 0.546, 0.562 | 1.68, 1.63, 1.72 s; 0.547, 0.547, 0.561 |
| `peak` | 3.25, 3.16, 3.50 s; 0.453, 0.429, 0.506 | 3.90, 3.20, 3.06 s; 0.457, 0.435, 0.494 |

Over the twelve pairs, p99 is 1.01 times the release's, and the cost 1.003 times. Both are within the noise. Commands with targets and topics were not among them.
