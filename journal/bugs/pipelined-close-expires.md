# A fresh "close" in a pipeline expired at a frozen console

**Found by** the tester of the urgent commands' fixes.

**Cause.** [An earlier fix](pipelined-command-outlives-expiry.md) let the pipeline's span expire any routine command.

**Fix.** That doubt expires no "close". If it might have, the entry has no greatest age, so it never reads `live`.

**Test.** `test_so_is_a_routine_close`.

**Cost.** A "close" that did expire within that span is sent too, since the two [look alike](../frozen-arrivals.md).
