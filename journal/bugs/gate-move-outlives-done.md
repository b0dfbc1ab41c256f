# A motor ran on after "done", and opened the gate after a confirmed "close"

Found by the tester of the core, with three plain actuators: a daemon that sets its title, a program with its own environment and session, and one whose main thread ends first.

**Cause.** The gate looked for a move's processes by their session or by a mark in their environment. Any process can shed both.

**Fix.** The keeper starts the actuator, and has the kernel hand it every orphan. The move ends when the keeper has no child. So no look can miss a process, and the three empty looks are gone. The mark is left only for a keeper that is itself killed.

**Cost.** None. An actuator's parent is now the keeper.

**Tests.** `test_a_move_in_the_background_is_awaited`, `test_a_failed_move_leaves_nothing_running_however_it_detached`, `test_a_move_whose_keeper_is_killed_has_failed`.
