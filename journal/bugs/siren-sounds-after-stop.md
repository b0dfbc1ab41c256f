# A siren sounded for a sequence that was called off

**Found by** the tester of the clients. Its time fell in its node's refill, before the "stop" had come.

**Cause.** It acted on a log that its node knew to be incomplete.

**Fix.** It waits while entries are missing. A siren that is cut off still sounds: it cannot know of the "stop", and silence would be the worse guess in a fire.

**Test.** `test_a_siren_is_silent_while_its_node_lacks_what_may_call_it_off`.
