# A forgotten view came too slowly from a far console

**Found by** the tester of the core, with a console that returned in time, at the end of a line of 14 relays.

**Cause.** Its notices were of a view that the relays had forgotten, so none passed. Only a checkpoint could tell the voters, and each relay must ask for it in turn: 2 s a hop, where the wait left 15 s.

**Fix.** A node that takes a checkpoint past all that the voters have promised floods its view and count, in a notice that earlier views carry. Voters that are behind it wait up to 90 s more.

**A wrong turn.** Waiting 90 s for testified messages as well made a storm miss its limit: a second copy of a console had testified to messages that nobody had. Only a node's own log now earns the long wait.

**Cost.** One short flood in such a power cut, and 90 s if that node dies before its checkpoint has spread.

**Founders** waited only 10 s, so cards that lost the founding itself could found again before that console was heard. They now wait 25 s for a silent console too, which is what a new mesh with a console off pays. Having forgotten their boots, they then take its log and need `go-on`.

**Tests.** `OrderPowerCuts.AForgottenViewIsAwaitedWhileItsCheckpointTravels` and `FoundersWhoseCardsLoseTheFoundingWaitAsLong`.
