# A gate in range of the true mesh opened for a revoked console

**Found by** the tester of the guards. After a theft of most voters and a `go-on`, a gate that was emptied or had been off joined the revoked. It opened for them, and so could never follow the true mesh.

**Cause.** Resuming in its own history took a second, and learning of another took a call, which could be half a minute away.

**Fix.** Units with the later key call as soon as they hear a new boot with an older one. The gate delivers nothing in its first 3 s, nor after such a call until its voters are ruled on. An order of revoked voters weighs nothing, so it then follows, however few went on.

**Cost.** The first delivery after a start comes no sooner than 3 s, unless the unit is a member by then. Units that meet a working history with a later key hold entries back for some seconds.

**Tests.** `Theft.AGateThatStartsInRangeOfBoth…` and `TwoHistories.ARecordedCallWithALaterKey…`.
