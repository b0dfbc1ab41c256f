# A split raises no alarm if the lost side has changed its key

**Found by** the tester of the last fixes. One side revoked a unit and went dark, and the rest went on. That side returned with its voters and a console. Both said "Delivering", and accepted "open" and "close" at one index, with no alarm.

**Cause.** A regression of [tying keys to their history](given-up-key-spreads.md), which was kept since one returning relay could stop the mesh, or readmit a thief. The sides can no longer read each other, and the alarm for that wants a pause or a view with no source.

**Fix.** A node that cannot open a label of another history sends a call in the clear, tagged under the mesh's id. The earlier side counts a call as it counts a refused checkpoint, so it finds a split only if its own order works. Its calls then tell the later side. Calls of revoked units do not count.

**Rejected.** To drop the alarm's condition would raise it beside any other mesh that has had a `go-on`. A bundle's key proves nothing, since bundles of different dates have different keys.

**Cost.** A new frame of about 20 bytes, every 6 to 14 s in each neighbourhood that hears another history, its own mesh's or not. The alarm waits for two moves of the commit point, which takes minutes in an idle mesh. With one move, lost units that return one by one could pass for a working order.

**What stays.** A call can be replayed, and forged by whoever knows the mesh's id. That can raise the alarm, as a forged label could at a paused node. A later side whose units in range are all revoked by the earlier one is not told.

**Tests.** `GivenUpKey.EveryNodeTellsOfTheSplit…`, `NeedlessGoOn.EveryNodeSaysSoThough…`, `NeedlessGoOn.RelaysThatWereRevoked…` and `HistoryCall.*`.
