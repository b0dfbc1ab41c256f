# A copied or edited cursor file made waiting commands fresh

Found by the tester of the clients. It was a lead from the code: the file's date was the only one. It is now one of two, and the earlier counts. [This account](bridge-broker-crash-sends-refused.md) has the design.

Test: in tests/e2e/test_bridge_faults.py, `test_a_cursor_file_that_looks_new_makes_no_command_fresh`.
