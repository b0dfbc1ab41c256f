# After a burst, an old "open" followed a later "close"

Found by the tester of the libraries. It is [the same stall](stale-open-follows-close.md) on Mosquitto 2.0.20, with no outage, and has the same fix.

Test: in tests/e2e/test_bridge_faults.py, `test_messages_that_expired_at_the_broker_hold_no_command_back` and `test_a_flood_is_followed_by_a_new_connection_before_anything_counts_as_fresh`.
