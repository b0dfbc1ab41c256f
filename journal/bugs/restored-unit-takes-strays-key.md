# A gate that was restored from a copy took a stray's key

**Found by** the tester of the fixes to keys.

**Cause.** The copy was as old as the drill, so both histories led through its view. The stray's wrap came before the mesh's checkpoint, and a key never goes back.

**Fix.** A wrap from a node that has seen no order work is refused while the mesh may be near under the present key. That is so while the node's own order works, for 10 s from its start if it has heard nobody, and for 30 s if it has heard a later view. Once it has that view, the sittings differ.

**Rejected.** A fixed wait after each start. After a power cut, voters whose cards lost the key's pages must hear the console's testimony in time.

**Cost.** A unit that missed a change of key gets it up to 10 s later, if its neighbours have just started too.

**Left.** A unit that hears only the stray follows it, as [the whole mesh does](../sittings.md).

**Test.** `AfterADrill.AUnitThatIsPutBackLate…`.
