# A unit whose log led into the mesh's halted beside one that had started at the present

**Found by** the tester of the sittings. 3.0.0 rejoined in 3 s.

**How it showed.** The voters' cards were copied, the field ran with no command, and the copies were put back. A gate returned from the lost view, and heard only a relay that had started at the present. It halted, said that their logs differed, and never took its "close".

**Cause.** A node [yielded](../sittings.md) only once its peer had confirmed the hash at its tip. A peer that lacks that entry cannot, and no answer counted as a difference.

**Fix.** The peer [asks the mesh](stray-beside-late-starter-does-not-halt.md) for that hash. The first cure let the unit yield with no proof, and so let strays in.

**Test.** `Either/Outpost.ACardRejoinsThoughItsOnlyPeerHasStartedAtThePresent`.
