# `urgent=` with no value made a command urgent

A lead of the testers'. A script's unset variable thus cancelled waiting commands.

**Cause.** The node did not tell `urgent=` from a bare `urgent`.

**Fix.** A request that changes something is refused if a switch has a blank value, as the bridge did already.

**Test.** `test_a_blank_value_makes_no_command_urgent`.
