# An old "open" followed a later "close", as fresh

Found by the tester of the libraries. Expired messages stalled Mosquitto's queue beyond the 20 in flight, and new ones overtook it. The bridge now allows 65,535 in flight. [This account](bridge-broker-crash-sends-refused.md) has the design.

Test: in tests/e2e/test_bridge_faults.py, `test_messages_that_expired_at_the_broker_hold_no_command_back`.
