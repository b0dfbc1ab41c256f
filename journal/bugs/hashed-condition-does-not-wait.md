# A condition with a hash neither waits nor yields to its retry key (open)

**Found by** the tester of the record. With `if_quiet_hash`, a console that lacks the entry answers 503 at once, even to the retry of an accepted command. Nothing is lost or doubled.

**Cause.** The API judges the hash before the core sees the key, or holds the command for its index.

**Not fixed, and nothing has been tried.** The hash should go with the submission, and be judged where the hold ends.

**Test.** `test_a_retry_with_a_hash_is_held_like_one_without_until_the_console_has_the_entry`, expected to fail.
