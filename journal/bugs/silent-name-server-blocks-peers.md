# While the name server was silent, no peer was dialled

**Found by** the tester of the clients' record. A peer given by its number stayed down for as long as another's name got no answer.

**Cause.** Asio looks all names up on one thread, and a dial gave up after 5 s in that queue.

**Fix.** `look_up` needs no lookup for a number, and gives each name its own thread. A dial waits for its lookup to end. Modems over TCP use it too.

**Test.** `test_a_name_that_gets_no_answer_holds_up_no_other_peer`.
