# A condition with a hash neither waited nor yielded to its retry key

**Found by** the tester of the record. With `if_quiet_hash`, a console that lacked the entry answered 503 at once, even to the retry of an accepted command. Nothing was lost or doubled.

**Cause.** The API judged the hash before the core saw the key, or held the command for its index.

**Fix.** The hash goes with the submission, and into its record. The command is held like any whose index is ahead, until the delivered log has that hash. With another hash it is refused, or ends as `unsent` if it was saved as a possible retry, and it cancels nothing.

**Beside it.** The hash of an entry that the console had skipped was not checked at all; that now gets 410. `send` has `--if-quiet-hash`, and `handoff.py` gives the hash of the entry that it read.
`send` cannot fetch the hash by itself: the console's own entry would always agree with the console.

**Cost.** A refusal for want of the entry comes after 5 s, as it does without a hash.

**Tests.** `Retry.AConditionsHash…`, `test_a_retry_with_a_hash_is_held_like_one_without…`, `test_send_gives_a_condition_its_hash`.
