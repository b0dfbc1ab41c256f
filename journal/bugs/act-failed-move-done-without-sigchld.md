# A failed move was reported as done

**Found by** the tester of the actuators, with a launcher that ignores SIGCHLD. The program ended with 1, and the receipt was `done`.

**Cause.** An ignored signal is inherited. With that one ignored, the kernel discards a child's status, and the keeper took no status for success.

**Fix.** The keeper restores the signal's default before it starts the program, which inherits that too.

**Test.** `test_a_failed_move_is_reported_though_the_launcher_ignores_its_children`.
