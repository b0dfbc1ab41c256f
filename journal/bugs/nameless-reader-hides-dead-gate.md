# A light's program made a dead gate read ready

**Found by** the second tester of the clients. The gate's `act` had not come back after a boot.

**Cause.** A reader that names no topic counts for all, and the node forgot at a restart that the gate had one of its own.

**Fix.** The node saves that. At a unit with several topics, such a topic is ready only by its own reader, until some program reports on it.

**Test.** `test_a_reader_that_names_no_topic_does_not_stand_in…`.
