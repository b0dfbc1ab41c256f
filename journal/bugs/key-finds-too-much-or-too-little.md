# An invalid target passed for a repeat, and a UUID in capitals was not found

**Found by** the tester of the clients' leads.

**Cause.** A list of ids that did not parse hashed as a broadcast does. The listing compared keys by their bytes.

**Fix.** Only a name or a zone can have meant something earlier. The listing uses `plain_key`.

**Test.** `test_key_spellings.py`.
