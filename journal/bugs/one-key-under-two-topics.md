# A gate's "close" read `confirmed` from its valve's receipt

The tester of the connectors sent "close" to one unit under one key, first for the topic `valve` and then for `gate`. The second was taken for a retry, and the gate stayed open.

**Cause.** No tag covers the topic, and tags are in stored logs.

**Fix.** A console that has the first try, in its book or its log, refuses the second as `key_reused`.

**Tests.** `test_a_key_that_was_used_for_another_topic_is_refused_at_every_console`.
