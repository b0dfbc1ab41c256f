# The page could not close "Door -1", and sent "node 4" to the wrong gate

**Found by** the fourth tester of the operator's tools, and the former by the fourth tester of the core too.

**Cause.** The console refused every minus sign, even in a name as the roster spells it. And the page heeded case in names, which the console does not.

**Fix.** A unit's own spelling is taken, and the page folds case.

**Test.** `test_the_page_closes_a_gate_with_an_awkward_name` and `test_the_form_takes_a_name_in_any_case_before_an_id`.
