# An old move ended after a confirmed "close"

Found by the tester of the clients. Stopping `gate.py` by name also stopped the process that ends its actuator, since that is a fork. And an actuator under `setsid` was neither awaited nor ended.

The keeper now ignores the signals that stop a program. All that an actuator starts bears a mark in its environment, which finds it in any session, and each start of the gate ends what still bears it.
What runs as another user cannot be ended, so the gate's page says to use no `sudo`.

The tester of that fix showed a false "done" in up to 9 of 30 moves: one look at the processes missed an actuator that was detaching by two forks, and the keeper then killed it. Three empty looks mended that, until [the keeper adopted the orphans](gate-move-outlives-done.md).

The third tester of the clients lost the mark with `env -i`, and killed both processes. The mark is now the value of a resource limit that Linux ignores, which no ordinary way of detaching resets. A session's id in a file was rejected: `setsid` leaves it, and a later session may get the same.

Tests: `test_no_old_move_goes_on_after_the_controller_was_stopped_by_name` and `test_a_move_in_the_background_is_awaited`.
