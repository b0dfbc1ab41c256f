# Beside a relay that starts at the present, the bridge never published

Found by the tester of the connectors. It saved the cursor 0 before the node knew its first index. A cursor that has not moved now follows that index.

Test: in tests/e2e/test_bridge_faults.py, `test_a_cursor_that_has_not_moved_follows_a_node_that_starts_at_the_present`.
