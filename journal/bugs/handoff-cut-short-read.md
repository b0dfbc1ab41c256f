# An answer that was cut short passed for the whole log

**Found by** the tester of the connectors. `take` exited with 0 for a sector that another console held.

**Cause.** Iterating over Python's HTTP response ends in silence when the last chunk is missing.

**Fix.** All three examples use `read()`, which raises.

**Test.** `test_an_answer_without_its_last_chunk_is_not_taken_for_the_whole`.
