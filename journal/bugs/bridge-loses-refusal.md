# The bridge loses a refusal

**Found by** the tester of the clients. With a broker 150 ms away and 60 commands just before, a signed-off console restarted a second after an urgent "close". That got no answer.

**Cause,** as read. The command is acknowledged on one connection while its answer waits in the other's queue. Only answers with a ticket are saved.

**Open.** No fix has been tried.
