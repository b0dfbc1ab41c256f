# A timed "open" ran at a gate that had just been cut off

**Cause.** `emberline act` took "my node reports no pause" for "nothing has called this off". An idle relay needs 100 s to report one.

| option | why not, or why |
| --- | --- |
| Notice a cut sooner | Every relay would pay in idle frames, for a few timed moves |
| Demand that the order has passed the start itself | No window, but every timed move is seconds late, and `--late 2` always fails |
| **Demand that it has passed 5 s before the start, and ask for that then** | Chosen. A move is on time where the answer takes under 5 s |

The first two were weighed on paper. The request is the one that a boot already floods, so nothing is new on the air.
In the simulator the evidence took 1.2, 1.3, 1.9 and 2.2 s on an idle grid of 49, and 2.6 s on one seed of 600.

**Cost.** Some four frames a node for a timed "open" in an idle mesh, at most every 10 s. A gate whose request follows another's may wait that long, so a position's default `--late` rose from 2 s to 20.
An event still keeps its turn without the mesh, since a siren that stays silent is the worse failure.

**Tests.** `test_timed_moves.py`, `Gate.AnOpenAtASetTimeAsksForEvidenceAndWaitsForIt` and `IdleMesh.ARelayThatAsksGetsNewerEvidence`.
