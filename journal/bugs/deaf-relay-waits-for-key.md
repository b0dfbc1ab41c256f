# A relay with one neighbour is slow to return after being deaf across a change of key (open)

**Found by** the tester of the core's fixes, on real processes. The relay's receiver failed for about four minutes, during which the key changed. Once it heard again it took 35, 46 and 180 s to catch up (B11), against 6 s with no change of key.

**Suspected cause,** read and not traced. The neighbour answers the deaf relay's hellos in vain, which slows `KeyAnswerer::Pace` to one answer in 64 s. At that pace a lost answer is not repeated, and no other neighbour can step in.

**No cure was tried.** The pace also limits what forged labels can make a node send.

**Test,** expected to fail: `RevocationStory.OpenBugARelayWithOneNeighbourCatchesUpSoonAfterBeingDeafAcrossAChangeOfKey`. Its four spells of deafness give 13 to 59 s, against at most 2 s with no change of key.
