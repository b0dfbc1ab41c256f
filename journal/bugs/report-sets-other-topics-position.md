# A valve's report set the gate's position

**Found by** the second tester of the clients. An open gate then read `well`.

**Cause.** A state that came with a report went to the main topic.

**Fix.** It goes to its command's topic.

**Test.** `test_a_reports_state_is_its_own_topics`.
