# A spare outlasts its id's retirement

**Found by** the tester of the operator's tools. The register was restored from before `--replace`, and the id retired with code 0. The spare then enrolled, and commanded.

**Cause,** as read. A retirement covers only the generations that the register knows.

**Fix.** A retirement also voids the id, as a revocation does. No earlier enrolment counts after that, whatever its generation, and no earlier bundle opens the id's next wrap.

It has a cost. If the id is brought back, its new gate needs a late signature for its last long command, as after a revocation. While that console is off, the gate raises its alarm and does not move (`SwapStory.OpenBugARetiredIds*`). That was judged the lesser harm, beside a lost spare that commands.

**Test.** `test_a_retirement_ends_a_spare_that_the_register_has_forgotten`.
