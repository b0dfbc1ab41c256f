# Emptied relays went back to the wrong side of a split

**Found by** a story that failed after three unrelated changes on the air. After a needless `go-on`, the relays were emptied as the alarm says, and were in their old view again 0.2 s after they booted.

**Cause.** A node of the sound side fetches the other's checkpoint, and its order refuses it. The transport kept it, and passed it on like any other.

**Fix.** A checkpoint that the order refuses is dropped. It costs nothing. Symbols of one that is not yet whole are still passed on.

**Test.** `NeedlessGoOn.EveryNodeSaysThatTheMeshIsSplitAndTheRelaysThatTheyAreCutOff`, which shows it only on some draws.
