# Small idle meshes send more than 0.1 frames a node a second

Found by the tester of the record, on real processes: 0.18 with 25 nodes, 0.116 with 60 or 100, and 0.128 with 140 and twelve consoles. With four consoles, 140 nodes sent 0.089.

Open. In the simulator, over 11 settled minutes, in frames a node a second:

| grid | hellos | pulses | all |
| --- | --- | --- | --- |
| 25 nodes, 3 consoles | 0.075 | 0.089 | 0.164 |
| 100 nodes, 12 consoles | 0.079 | 0.114 | 0.193 |

**Causes.** A mesh of under 130 nodes has no collections and hurries its watermarks, so the pulse every 50 s costs four to six frames a node, not two. And each console's [question to its neighbours](../../docs/maintainers/health.md#evidence) every 9 s brings about three more hellos, however small the mesh.

No cure was tried. Beside those hellos a pulse could cost only 1.2 frames a node, less than it does with collections. So the questions or the pulses would have to become rarer, and a cut-off node would say so later.

Test, expected to fail: `OpenBug.ASmallIdleMeshStaysQuiet`.
