# An unsent command was dated 1970

**Found by** the tester of the operator's tools. It had expired under 2.0.0.

**Cause.** A new notebook has no last time of running, and wrote zero as a date.

**Fix.** Such a note has an empty time, also if 3.0.0 wrote it.

**Test.** `test_an_unsent_command_from_before_the_notebook_is_not_dated_1970`.
