# A run read `called off` while a retired gate held its step

The tester of a crew's jobs retired a gate whose "close" waited. The call-off ended with 0, and the gate closed.

**Cause.** No command can name a retired unit, so the table left it out.

**Fix.** The table names it, and the run reads `failed`.

**Tests.** `test_a_run_is_not_called_off_while_a_retired_unit_may_hold_its_step`.
