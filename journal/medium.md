# One medium for two kinds of run

## The problem

The simulator and the process cluster must obey the same radio, or their figures cannot be compared. Their needs
differ. The simulator calls a node and has its answer at once. The cluster must wake many processes in parallel, and
the air has to move on while they think.

## One rule of reception

The disc and `sinr` models could have been two classes behind an interface. But a disc is `sinr` with one power inside
the range and none outside: a frame of 30 dB is received alone, and two of them are both lost. So the models differ
only in the list of arrivals that `Propagation` gives, and collisions, carrier sense and noise are written once. Since
the threshold is above 0 dB, at most one frame is decodable at a station at any time, so a station keeps a sum of
powers and one candidate, and no list of frames.

Arrivals between stations that stand still are computed at a station's first send. Moving stations are placed exactly,
at each frame's start. Updating positions on a timer was the alternative. It would have let a frame reach a node
slightly out of range, which a check of `frames.csv` can see, and with 12 movers the exact way is cheap.

## Letting a station lag

The first design marked a station deaf by an event 200 µs before its send. That needs the node's answer before the
medium passes that instant, so the cluster could wake only one process at a time. Options:

| Option | Verdict |
| --- | --- |
| Give slow nodes a longer turnaround | The host's speed would change the radio. |
| Let the cluster buffer receptions and retract them | Half duplex written twice, and `received_by` wrong until patched. |
| Judge deafness when a reception is handed over, and let a driver hold a station | Chosen. It also removed that event. |

A send never starts sooner than a turnaround after it is asked for, so the air may run that far ahead of a held
station. Carrier sense then looks back, over the last three busy spells. Each link and each station draws from a stream
of its own, so the result does not depend on the order in which processes answer.

## Readings of the rules

- A partition, a jam or a mute removes the frame at that receiver altogether. The other reading, in which a jammed node
  still senses the carrier, would tell a cut-off node that the mesh is alive.
- A burst is a chain in continuous time, read once for each frame. Dropping a frame that any bad spell touches would
  raise the loss above the stated rate, and more so for long frames.
- Noise is reported as the first and last busy polls on a 128 µs grid. Exact edges would let a transport read a frame's
  length out of a collision to the byte.

## Speed

In a profile of 600 nodes at 10 commands a second, the medium and the simulator together took under a tenth of the time.
The rest was mostly the nodes' code waiting for memory. Huge pages cut one run from 22.2 to 16.1 s, and another from 20.8
to 18.2 s, both on a busy machine. [simulator-speed.md](simulator-speed.md) has the other options.
