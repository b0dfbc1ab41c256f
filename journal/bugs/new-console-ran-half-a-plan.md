# A console that had just started ran half a plan

The tester of a crew's jobs ran a plan with a list of zones at once after a start. The gates closed, and no siren sounded.

**Cause.** The command route refuses such a list until the console has caught up. The plan's check lacked that rule, and nobody showed a step's refusal.

**Fix.** The run waits up to 10 s for the console to catch up, and is otherwise refused whole. A step that is refused for another cause says why.

**Tests.** `test_a_console_that_has_not_caught_up_sends_no_part_of_a_plan_with_a_list_of_zones`.
