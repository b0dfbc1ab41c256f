# A spare outlasts its id's retirement

**Found by** the tester of the operator's tools. The register was restored from before `--replace`, and the id retired with code 0. The spare then enrolled, and commanded.

**Cause,** as read. A retirement covers only the generations that the register knows.

**Open.** No fix has been tried.
