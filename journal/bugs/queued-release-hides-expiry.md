# `sign-off` hid a "close" that expired behind a queued release

**Found by** the tester of the urgent commands' fixes.

**Cause.** A hand-over that failed ended the run before it listed the commands.

**Fix.** It ends as every other run does, with the lists.

**Test.** `test_sign_off_names_an_ended_command_if_its_release_fails_behind_a_queued_one`.
