# The read token kept plans out, and a gate from closing

**Found by** the testers of the clients and of the guards. With 448 waits for one command, `run`, `sector` and `send` were refused. With 384 followers, `act` could not read its inbox. Eight reads with `serves` took all the unit's topics for good.

**Cause.** Both tokens shared each kind's places, and any read of the inbox counted as a program that serves its topic.

**Fix.** Each request has a claim: the read token's, the full token's, or an actuator's. Where places run out, it takes that of the oldest with a weaker one. Places of its own for each token would have passed the limit on descriptors. The read token attends no topic, so it cannot make a dead gate look ready either.

**Tests.** `test_room.py`.
