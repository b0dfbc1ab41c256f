# Three old disks forked the log

**Found by** the tester of the order. Three voters came back with old disks beside two that merely restarted, and two commands got one index.

**Cause.** Any five restarts passed for a power cut, which lowered the quorum from eight to seven.

**Fix.** It is always eight of nine. Founders keep seven: they confirm nothing, so two of their quorums share five.

**Cost.** After a power cut only one of nine voters may be absent, where two could be. With two, `go-on` is needed, and is safe.

**Tests.** `OrderPowerCuts.ThreeOldDisksForkNothing…` and `OrderQuorum`.
