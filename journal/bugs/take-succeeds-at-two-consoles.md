# A "take" succeeds at two consoles

**Found by** the tester of the clients. It was retried with its UUID at another console, and both ended with 0.

**Cause,** as read. `Console::answer_retry` settles it by the other console's entry, and `refusal_of` lets an older condition pass.

**Open.** No fix has been tried. `test_a_take_that_is_retried_at_another_console_does_not_succeed_there_too` is expected to fail.
