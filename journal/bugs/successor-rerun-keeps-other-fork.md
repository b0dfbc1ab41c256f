# A second `successor` kept the other side of a fork

**Found by** the tester of the operator's tools. Run again into the same folder, from a node with another log of the same length, it ended with 0 and left the first log there.

**Cause.** A repeat of the same command was known by the log's length alone.

**Fix.** The log is hashed as the mesh in that folder would hash it, and must match.

**Test.** `test_a_successor_is_not_taken_for_that_of_another_log_of_the_same_length`.
