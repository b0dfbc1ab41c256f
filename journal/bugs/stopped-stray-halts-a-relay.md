# A stray whose order had just stopped halted a sound relay

**Found by** the tester of the histories, on real processes. A relay restarted in an idle mesh, beside a stray whose order had stopped 20 s before, and halted.

An order counts as working for 100 s after its last move, and a node that has just started has seen no move at all.

A node now halts only after it has heard the stray for 70 s, in which the stray's order moved and its own did not. A hello says how much longer its sender's order counts as working, so an old claim runs out.

**Test.** `ForkWatchTest.AStrayWhoseOrderHasJustStoppedHaltsNoNodeThatHasJustStarted`.
