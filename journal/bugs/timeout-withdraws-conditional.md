# A short timeout withdrew a conditional command

**Found by** the tester of the clients' record. `timeout_s=1` gave 400 `past_log` before the 5 s were over.

**Cause.** The end of the wait withdrew it.

**Fix.** The request waits until the command is saved or refused.

**Test.** None of its own yet.
