# An answer went from accepted back to pending

Found by the tester of the clients. The answer to a retry overtook older changes that waited on another socket. After such an answer, the bridge now reads the command afresh for each change, until the stream has caught up.
The cost is a request or two more for each command.

Test: in tests/e2e/test_bridge_faults.py, `test_an_answer_never_goes_back`.
