# An "open" that was passed on followed its sender's urgent "close"

**Found by** the tester of the clients' record.

**Cause.** A key's date holds only for the targets as they were spelt, and passing on respells them.

**Fix.** The date travels with what the first console knew. A passed "open" or "stop" waits for the log as a retry does.

**Test.** `test_an_open_to_a_name_keeps_its_date…`.
