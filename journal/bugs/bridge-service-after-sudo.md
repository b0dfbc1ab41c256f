# After a run under sudo, the bridge's service could not start

Found by the tester of the connectors. The cursor was a private file of root's. Root now writes it as the owner of its folder, and the service takes over one that root left earlier.

Test: in tests/e2e/test_bridge_faults.py, `test_root_leaves_its_cursor_to_the_owner_of_the_folder`.
