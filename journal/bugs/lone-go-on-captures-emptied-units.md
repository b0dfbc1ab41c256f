# A relay that had a needless `go-on` captures emptied units

**Open.** Found by the tester of the core. The relay is back amid a working mesh, and the alarm of a split is up. A swapped console joins the relay, and its "close" is accepted there but never reaches the gate. The test is `OpenBug.AnEmptiedConsoleJoinsTheWorkingMeshBesideARelayThatHasGoneOnAlone`.

**Cause.** `Timeline::adopt` moves an empty log to any higher view. After a rightful order that is right, and the new unit [cannot tell the two apart](needless-go-on-strands-relays.md).

**Untried.** An empty console could refuse to ask for admission while it knows of a split.
