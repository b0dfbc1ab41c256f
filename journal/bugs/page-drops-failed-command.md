# The page dropped a command as it failed

**Found by** the tester of the clients, after 20 later commands.

**Cause.** It listed the newest 20 and the open ones, and a failed command is not open.

**Fix.** It asks for each command that leaves the list, and keeps the newest 100 that went wrong, until a reload.

**Test.** `test_a_command_that_fails_after_many_others_stays_in_the_list`.

## Its row froze

Found by the third tester of the clients. A row that was kept for one gate's failure never showed a second gate's. Kept rows are now asked for again, five at each refresh.

**Test.** `test_a_failed_command_that_has_left_the_newest_still_shows_later_reports`.
