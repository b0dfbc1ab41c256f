# One start without --commands erased waiting commands

Found by the tester of the reports. Both kinds of bridge had one client id, and one started clean. Commands now have a connection and an id of their own, and a bridge without them keeps the mark.

Test: in tests/e2e/test_bridge_faults.py, `test_a_bridge_without_commands_leaves_them_waiting`.
