# A split raises no alarm if the lost side has changed its key

**Found by** the tester of the last fixes. One side revoked a unit and went dark, and the rest went on. That side returned with its voters and a console. Both said "Delivering", and accepted "open" and "close" at one index, with no alarm.

**Cause.** A regression of [tying keys to their history](given-up-key-spreads.md), which was kept since one returning relay could stop the mesh, or readmit a thief. The sides can no longer read each other, and the alarm for that wants a pause or a view with no source.

**Open; no cure was tried.** To drop that condition would raise the alarm for good beside any other mesh that has had a `go-on`. The side with the later key still has the earlier one in its bundle, and could prove with it that the labels are of its own mesh.

**Test.** `GivenUpKey.OpenBugSomeNodeRaisesAnAlarmIfTheLostSideReturnsWithItsConsole`.
