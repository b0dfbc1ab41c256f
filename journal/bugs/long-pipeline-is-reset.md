# A long pipeline was reset after its first command had gone out

**Found by** the tester of the clients. Of 100 pipelined commands, the first was carried out, none was answered, and the last, a "close", was never read.

**Cause.** While a request was held, the node read on to notice a hang-up, and aborted once 12 KiB had come.

**Fix.** It stops reading there, and watches only for a reset. The rest waits in the kernel.

**Test.** `test_room.py::test_each_request_of_a_long_pipeline_is_answered`.
