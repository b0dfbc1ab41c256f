# The timeline misread two changes of the roster

**Found by** the tester of the clients. An inherited rename was "not in force", and a waiting one was a binary command.

**Cause.** A successor's list of orders has no inherited ones, and notes did not tell orders from commands.

**Fix.** An inherited order is `unknown`, and an order gets no note.

**Test.** `test_a_successor_does_not_deny_an_inherited_rename` and `test_a_change_of_the_roster_that_waits_is_no_command_in_the_timeline`.
