# A spare outlasts its id's retirement

**Found by** the tester of the operator's tools. The register was restored from before `--replace`, and the id retired with code 0. The spare then enrolled, and commanded.

**Cause,** as read. A retirement covers only the generations that the register knows.

**Fix.** A retirement also voids the id, as a revocation does. No earlier enrolment counts after that, whatever its generation, and no earlier bundle opens the id's next wrap.

**Test.** `test_a_retirement_ends_a_spare_that_the_register_has_forgotten`.
