# A node that hung within an answer held a timed "close" up

**Found by** the tester of the clients. The gate was still open 60 s later.

**Cause.** A client's limit ended with the answer's first line. `act` raised its events with no limit at all.

**Fix.** The limit holds for each silence of an answer, unless the client follows the log. A client that was itself frozen first reads what has come.

**Test.** `test_room.py::test_a_client_gives_up_on_a_node_that_hangs_within_its_answer`.
