# A run of release 4.0.0 lost to an older command when it was finished

The tester of the first fixes upgraded with a run half sent. Its "close" lost to an "open" from before the run.

**Cause.** Such a head has no span, so [its late steps](../steps-as-old-as-their-run.md) had no start.

**Fix.** They take the span of a step that went out with the head. With no such step the time is unknown, and the answer says that the other command may be later.

**Tests.** `test_a_run_whose_head_has_no_span_is_as_old_as_its_first_step`.
