# After a restart, the advised repeat of a run ended with 4 for good

The tester of a crew's jobs restarted a cut-off console that held a run. Each repeat said "not sent", and gave the same advice.

**Cause.** The repeat was a retry of the head, whose ticket was `unsent` for good.

**Fix.** A repeat sends no head. It logs a note, and ends with 1 if the log up to that has no such run.

**Tests.** `test_a_repeat_starts_no_run_and_says_so`.
