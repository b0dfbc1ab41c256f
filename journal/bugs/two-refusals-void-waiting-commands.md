# Two refusals and a restart voided the commands that waited at the broker

Found by the tester of the console. A "close" with no expiry was `unsent`, though no broker had crashed.

**Cause.** While one mark was on its way, a refusal's mark waited for the next tick. If the session ended first, the file's count was ahead of the broker's, as after a crash.

**Fix.** Each refusal is marked at once, or as soon as a suspect queue has drained. A bridge that dies before that mark leaves still doubts the queue, and rightly: the refused message is unacknowledged.

**Cost.** A write of the cursor file and a message on `cursor` for each refusal.

**Test.** `test_each_refusal_is_marked_at_once_so_that_an_outage_does_not_pass_for_a_crash`.
