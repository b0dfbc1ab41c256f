# `send` hid a command that it had sent

**Found by** the tester who repeated earlier reports: with its output on a full disk it ended with 5, and gave no retry key.

**Cause.** The error of writing came before the hint.

**Fix.** It ends with 4 and gives the key, also on a closed pipe.

**Test.** `test_send_gives_its_retry_key_if_it_cannot_write_its_result`.
