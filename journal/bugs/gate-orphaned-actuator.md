# An actuator outlived the gate's controller

**Found by** the tester of the connectors. After a SIGKILL in a slow "open", the old actuator ran on, and opened the gate after a confirmed "close".

**Cause.** Only the controller ended the actuator's group, and a killed one cannot.

**Fix.** A keeper process kills the actuator's whole session when a pipe closes. That happens at the end of each move, and at any death of the controller. My first version killed only a process group, which the tester of the fixes left with `timeout`. A parent-death signal would reach the actuator but not its children. The cost: an actuator cannot leave a process behind on purpose.

**Test.** `test_a_kill_in_mid_move_ends_the_actuator_and_leaves_the_position_unknown`.
