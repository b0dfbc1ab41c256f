# `sign-off` hides an overridden "close"

**Found by** the tester of the operator's tools. It was overridden while it waited through a cut, and the code was 0.

**Cause,** as read. `add_loose_ends` passes over every accepted command with that verdict.

**Open.** No fix has been tried. `test_and_a_command_that_was_overridden_meanwhile` is expected to fail.
