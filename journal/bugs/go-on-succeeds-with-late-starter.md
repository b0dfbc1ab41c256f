# go-on said that the mesh went on, and it did not

**Found by** the tester of the order. Of three voters one was dead and one had started at the present. Naming only the dead one made a new view, in which no command was accepted.

**Cause.** A late starter answers ballots so that a small mesh survives a power cut, but it never confirms. The new view's majority needed it.

**Fix.** It keeps silent once an order to go on stands. `go-on` then ends with 4, and status names it.

**Cost.** It must be named even where the others would have made a majority without it.

**Test:** `GoOnLateStarter.NoViewRestsOnAVoterThatWillNeverConfirm`.
