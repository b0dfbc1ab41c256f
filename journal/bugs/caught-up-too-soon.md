# A node could say that it had caught up too soon

**Found by** the developers, on paper. A story now shows it: the mesh's time leaps while one node is cut off, an old disk boots beside that node and trusts its time, and a newer disk then brings a commit point that passes it.

**Cause.** A boot takes a commit point past its first trusted time for proof that the order ran after it. With a lagging time, a saved one will do.

**Fix, in part.** A commit point that passes over 30 s late is no proof, and the node waits for one that passes the present. A node that boots during a long pause therefore needs one more pulse, about 10 s. The patience doubles, so an order that lags still proves it in the end.

**Still open.** The newer disk may come within the 30 s. The story also showed that a command from that disk is given an age that is too small by the lag.
A whole fix needs the voters to echo something that this boot chose, or trust to be withdrawn when a disk knows a later commit point than the node that vouches. The first needs a message that hundreds of boots can share. The second needs every frame to say whether its commit point was heard live. Neither was built.

**Tests.** `RestartStory.ACommitPointFromADiskProvesNothingToANodeWhoseTimeLags`. The two stories after it are expected to fail.
