# A crashed broker brought a finished "open" back, and it was sent again

Found by the tester of the connectors. The key had lapsed, and the bridge took the restored message for fresh. It now counts as old as the broker's save. [This account](bridge-broker-crash-sends-refused.md) has the design.

Test: in tests/e2e/test_bridge_faults.py, `test_what_a_crashed_broker_holds_counts_as_old_as_its_save`.
