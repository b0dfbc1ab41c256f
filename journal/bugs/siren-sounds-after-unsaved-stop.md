# A siren sounded after a "stop" that its node could not save

Found by the tester of the clients. The node's card filled after the sequence had come. Its status showed a newer entry than it had delivered, and the siren heeded only gaps.

The siren now reads on to the newest entry that its node knew of when it looked, and is silent until it has. It does not wait for the two numbers to be equal, which in a busy mesh they may never be.
The gate had the same mistake: it took such a node for settled, and obeyed a late "open". It now waits.

Cost: on a card that takes over 2 s for a write, a siren in a busy mesh may report "too late".

Tests, in `tests/e2e/test_example_rules.py`: `test_a_siren_is_silent_while_its_node_cannot_save_what_may_call_it_off` and `test_a_late_open_waits_for_what_the_node_cannot_save`.
