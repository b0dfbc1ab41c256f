# Small idle meshes send more than 0.1 frames a node a second

Found by the tester of the record, on real processes: 0.18 with 25 nodes, 0.116 with 60 or 100, and 0.128 with 140 and twelve consoles. With four consoles, 140 nodes sent 0.089.

Open. The figures suggest that it is the consoles' share, which does not shrink with the mesh. It has not been traced, and no cure has been tried.

Test, expected to fail: `OpenBug.ASmallIdleMeshStaysQuiet`.
