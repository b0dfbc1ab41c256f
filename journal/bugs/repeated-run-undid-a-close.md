# The repeat of a run opened a gate after a newer "close"

The tester of a crew's jobs followed the advice after code 4, and a gate opened that had been closed urgently since. A reader of the code found the same with `--finish` at a cut-off truck.

**Cause.** The finisher looked for later commands in its own log, by index, and then dated the step now.

**Fix.** The step copies the span of its run's head, so the log judges it. [The design](../steps-as-old-as-their-run.md) has the reasons.

**Tests.** `test_the_repeat_of_a_run_undoes_no_close_that_was_given_later_and_logged_sooner`, `test_a_step_that_a_cut_off_truck_finishes_undoes_no_close_that_it_has_missed`, `Giving.ACopiedSpanLosesToWhatWasGivenSinceAndLeavesTheAgeAlone`.
