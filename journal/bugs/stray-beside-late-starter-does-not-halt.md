# A stray whose only peer had started at the present joined the mesh

**Found by** the tester of the sittings, who saw that it did not halt. The tester of the core then showed that it yielded after 70 s. A drill's queued "open" reached a real gate, and a drill's event a real console.

**Cause.** Neither held the other's hash at any index, so the logs could not be compared. Halting on no answer had [halted sound units](late-starter-halts-returning-unit.md), and the cure for that took no answer for agreement.

**Fix.** The peer asks the mesh for the hash at the stray's tip. The stray halts if it differs, and yields if it is the same. With no answer, it stays shunned.

**Tests.** `Either/Outpost.AStrayHaltsThoughItsOnlyPeerHasStartedAtThePresent` and `ItRejoinsThoughItsOnlyPeer…`.
