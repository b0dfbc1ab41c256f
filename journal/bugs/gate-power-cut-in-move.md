# An open gate was reported as closed

**Found by** the tester of the connectors, after a power cut in a move.

**Cause.** The position became "unknown" in memory only.

**Fix.** A start that finds a command past its cursor no longer trusts the saved position, and the node is told "unknown" before each move. Saving before the move would work too, but then a full card would keep a gate from closing. The cost: "unknown" also where the move never began, if that command is then refused.

**Test.** `test_a_kill_in_mid_move_ends_the_actuator_and_leaves_the_position_unknown`.
