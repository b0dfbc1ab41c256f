# Python took a gateway's 504 for the node's refusal

**Found by** the tester of the outside world. It raised `Refused`, which says that nothing was submitted, and the gate then opened.

**Cause.** Each client had its own guess at which errors are the node's.

**Fix.** In all three, an error or the answer to a POST is the node's only if it has `Emberline-Clock`.

**Tests.** `test_an_answer_that_is_cut_off_or_a_proxys_is_no_answer`.
