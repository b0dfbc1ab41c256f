# A power cut did not count as waiting

Found by the tester of the connectors. On a board with no clock battery, an "open" that was 70 s old moved the gate: the bridge went by the time of day. It now goes by the boot's clock too, and knows no age across a reboot. [This account](bridge-broker-crash-sends-refused.md) has the design.

Test: in tests/e2e/test_bridge_faults.py, `test_a_wait_across_a_reboot_has_no_bound`.
