# `sign-off` dropped a countermand

- **Found by:** the tester of the clients' record.
- **How it showed:** The urgent "close" was retried elsewhere. Its console signed off, and a retry of the cancelled "open" then opened the gate.
- **Cause:** The console left once its queue was empty, before it had booked the countermand.
- **Fix:** It stays while it owes one.
- **Test:** `test_a_console_that_signs_off_logs_its_countermand_first`.
