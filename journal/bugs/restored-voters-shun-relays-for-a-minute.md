# Relays took 70 s to rejoin after the voters' cards were restored

**Found by** the tester of the sittings. Before those, it took 1 s.

**Cause.** A node yielded only once its own order had missed an idle pulse, and the other's had made one.

**Fix.** An objection carries a hash of its view's voters. If they are this node's too, and their order moves, its own cannot, so it yields at once. The other side asks for a pulse to show that.

**Test.** `RestoredVoters.TheOtherRelaysWaitForNoPulseOfTheirOwnOrder`.

**Left.** It still takes 70 s if a voter has been replaced since. Relays halt unless the mesh's view is the later, since no node goes back to a number that it has used: `RestoredVoters.OpenBugRelaysRejoinAViewOfTheSameNumber`.
