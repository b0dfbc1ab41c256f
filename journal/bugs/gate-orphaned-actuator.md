# An actuator outlived the gate's controller

**Found by** the tester of the connectors. After a SIGKILL in a slow "open", the old actuator ran on, and opened the gate after a confirmed "close".

**Cause.** Only the controller ended the actuator's group, and a killed one cannot.

**Fix.** A keeper process kills the actuator's whole session when a pipe closes. That happens at the end of each move, and at any death of the controller. My first version killed only a process group, which the tester of the fixes left with `timeout`. A parent-death signal would reach the actuator but not its children. It also killed a motor that the actuator had started in the background, and said "done". So a move now lasts until its session is empty (`test_a_move_in_the_background_is_awaited`). The cost: an actuator that leaves a process behind on purpose must give it a session of its own.

**Test.** `test_a_kill_in_mid_move_ends_the_actuator_and_leaves_the_position_unknown`.
