# An upgrade stops a small mesh that has retired a unit

**Open.** Found by the tester of the core. On 3.0.0 one of six units was retired and taken away. After the upgrade the order waits for it, until it is switched on or `go-on` names it. The test is `OpenBug.NobodyWaitsForARetiredUnitThatStillHadItsSeatAtAPowerCut`.

**Cause.** That release left the seat. An upgrade restarts every voter, and then all six must answer to give a seat up.

**Not built.** A retirement could count as an order to go on without that unit. That is a smaller quorum, which bears fewer old disks, so it is left to the operator.
