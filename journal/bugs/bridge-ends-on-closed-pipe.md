# The bridge ended when nobody read its output

Found by the tester of the reports. It prints a line at each connection, and a failure to print was fatal. It now notes that, and goes on.

Test: in tests/e2e/test_bridge_faults.py, `test_the_bridge_goes_on_when_nobody_reads_its_output`.
