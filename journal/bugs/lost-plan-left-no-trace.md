# A plan whose answer was lost left no trace after a reload

The tester of the page tapped **Run**, killed the node before the request arrived, and reloaded. The banner was green, though the plan's "close" had never gone out.

**Cause.** Only single commands were saved before they went.

**Fix.** `jobs.js` saves each run, test, call-off, finish and sector's step. One with no sure answer is a red row and a line in the banner. A run that turns up in the log gets its card instead. **Try again** only finishes a run: with no head in the log, it says so, and the crew decides anew.

**Tests.** `test_a_plan_that_was_lost_stands_after_a_reload_and_no_repeat_starts_it` and `test_a_plan_whose_answer_was_lost_gets_its_card_and_a_lost_call_off_is_tried_again`.
