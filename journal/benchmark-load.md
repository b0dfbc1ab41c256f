# What a benchmark's commands are

## The problem

Release 1.0.0 was measured with bare payloads, on the field that it was tuned on. A real command has a retry key, often a target, and then a receipt. When the simulator
first played those, before any change to the transport, `targeted-3` (seed 3) had a p99 of 3.9 s, a confirm p99 of 4.5 s, and a cost over 0.9: the key's bytes made a
200-byte command two frames. On 80 drawn incidents, a throwaway trial had already put the release's median p99 at 9.5 s, against 1.8 s on its own field.

## Choices

**One function makes the submission** for the simulator and for the processes (`submission_of`), so the two cannot pay for different bytes. The load does not expire: an
expired command would leave the figures, and a slow mesh would look faster.

**A slow disk under real processes** is played by the medium, which tells the node the least time that a write takes. Sleeping in the store would be in wall time, which a
run's speed changes; and the write pacer would cap it at 20 ms.

**A slow disk leaves a node connected,** as a full one does, so it counts in the everywhere time. The bystanders' p99 leaves it out. On `slow-card` (seed 3), before any
change to the transport, they were 12.9 and 6.7 s.

**Unconfirmed commands do not fail a run.** The five promises are about delivery. They are counted, and the incidents' benchmark allows none.

**One generator.** The hard cases and the incidents were first drawn by separate scripts. `scenarios/maker` draws in the same order from the same streams: at seed 3, all 367
files of the standard, hard and incident scenarios came out with the same values. `weak-spur` was a fixed folder; it keeps its links, and now draws its load from the seed.

**Incidents are judged together.** One incident's p99 mostly says what was drawn. The median and the nine-in-ten figure say how the mesh does on a field that nobody has seen.
