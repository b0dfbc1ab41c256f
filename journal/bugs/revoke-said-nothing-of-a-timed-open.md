# `revoke` said nothing of what a stolen console had left in force

**Found by** the tester of the guards. A timed "open" moved the gate after `revoke` had ended with 0.

**Cause.** The tool never read the log for that console's commands.

**Fix.** It lists their positions, timed commands and sectors, as `new-incident` does, and has them under `left_in_force`. `act` drops the waiting unsafe ones.

**Tests.** `test_revoke_lists_what_the_revoked_console_has_left_in_force`.
