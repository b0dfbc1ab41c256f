# A broker whose last save predated the bridge left a gap

Found by the tester of the connectors. The bridge took a missing cursor for agreement. It now goes back to the first entry, or to `--from`. The cost: a broker without persistence gets the whole log at each restart.

Test: in tests/e2e/test_bridge_faults.py, `test_a_broker_whose_last_save_has_no_cursor_gets_every_entry_again`.
