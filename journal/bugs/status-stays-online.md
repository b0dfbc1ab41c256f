# The status stayed online after a power cut

Found by the tester of the libraries. A crashed broker sends no will, and the bridge did not connect while its node was down. It now looks every 5 s, and takes `online` back. The cursor file names the node for that.

Test: in tests/e2e/test_bridge_faults.py, `test_a_status_that_a_crashed_broker_restored_is_corrected_while_the_node_is_down`.
