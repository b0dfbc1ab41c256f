# The timeline called half a `--rename` "in force"

**Found by** the tester of [the fix that drops that half](half-a-rename-counts.md). A restored register said nothing of it either.

**Cause.** A logbook listed every record of the chain as in force.

**Fix.** It leaves out those of a change that is open, was dropped, or gave way to another. `revoke --update-register` says that the change was cut short.

**Test.** `test_half_a_rename_is_not_called_in_force`.
