# Behind nginx, a part of the log passed for the whole

Found by the tester of the clients. The node restarted during a read, and `log` printed two thirds of the entries and exited with 0.

nginx asks in HTTP/1.0, where a closed connection is the answer's end. The node reset the connection when it gave up on an answer, but not when its process ended.
Such a socket is now set to reset from the answer's first byte until its last, so the kernel does it after any exit, for every kind of stream.
`log` also checks for itself that an unfiltered answer reaches the index in the node's status.

Tests: `test_a_node_that_dies_resets_an_answer_that_has_no_chunks` and `test_log_sees_through_a_proxy_that_ends_each_answer_after_one_line`.
