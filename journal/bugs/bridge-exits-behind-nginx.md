# Behind nginx, the bridge ended when its node restarted

Found by the tester of the clients. The proxy ended the stream of commands cleanly, which the bridge took for a final refusal. Any end of a stream now starts a new session.

Test: in tests/e2e/test_bridge_faults.py, `test_the_bridge_waits_for_a_node_whose_answers_a_proxy_ends_cleanly`.
