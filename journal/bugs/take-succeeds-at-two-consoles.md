# A "take" succeeds at two consoles

**Found by** the tester of the clients. It was retried with its UUID at another console, and both ended with 0.

**Cause,** as read. `Console::answer_retry` settles it by the other console's entry, and `refusal_of` lets an older condition pass.

**Fix.** A console answers `held` if the entry that counts is another's.

**Test.** `test_one_holder.py`.
