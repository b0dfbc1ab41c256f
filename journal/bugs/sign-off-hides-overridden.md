# `sign-off` hides an overridden "close"

**Found by** the tester of the operator's tools. It was overridden while it waited through a cut, and the code was 0.

**Cause,** as read. `add_loose_ends` passes over every accepted command with that verdict.

**Fix.** A command that was open at the start, and is overridden, is listed as given up.

**Test.** `test_one_holder.py`.
