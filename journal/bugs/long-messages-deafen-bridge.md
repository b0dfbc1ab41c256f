# Twenty long messages made the bridge deaf

Found by the tester of the libraries. Mosquitto counts each message that it drops as too long among those in flight, for good. There are now 65,535 places, so it takes 64 GiB in one connection. [This account](bridge-broker-crash-sends-refused.md) has the design.

Test: in tests/e2e/test_bridge_faults.py, `test_messages_that_are_too_long_to_be_passed_on_hold_no_command_back`.
