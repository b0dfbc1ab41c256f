# Start times that crossed a rename moved a gate at once

The tester of the tools gave `close gate-3=600 gate-4=0` to a zone at a cut-off truck, while the base renamed gate-3. That gate shut at once. With two names swapped, the wrong gate opened.

**Cause.** A unit reads its start under its name at the entry's index. Only names among the targets bound the command to the roster that its console knew.

**Fix.** A name in the start times binds it too. The format had room for that on a command to a zone, and no release has used it, so no stored verdict changes.

**Tests.** `test_start_times_that_waited_while_their_names_moved_start_no_wrong_gate`.
