# `sign-off` left with a subject, or hid a command that had expired

**Found by** the tester of the commands. A "take" was still queued, or a "close" expired while a release waited.

**Cause.** It asked for its subjects only before the queue had drained, and counted losses only after the release.

**Fix.** It notes the open commands first, and asks for the subjects again if a "take" has been logged since.

**Test.** `test_sign_off_does_not_leave_with_a_subject…` and `test_sign_off_names_a_command_that_ended_while_a_release_waited`.
