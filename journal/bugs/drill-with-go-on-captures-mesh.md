# A card from a drill with `go-on` gave the mesh its key and its log

**Found by** the tester of the fixes to keys. The story that repeats it showed more: a mesh that had logged nothing since its cards were put back took the drill's view, and delivered the drill's commands. That needed no change of key.

**Cause.** Keys and checkpoints of a later history were exempt from the comparison of [sittings](../sittings.md), as if only the real mesh could have had an order to go on.

**Fix.** A checkpoint says whether its sender has seen the order work, and a node whose sitting it lacks takes it only then. Keys have the same rule, so a wrap says at which tip its history went on.
At first no such node took the key while its own order worked. The tester of this fix showed that lost voters then never rejoined, and that a revoked console among them opened a gate.

**Rejected.** To refuse such a checkpoint whenever the node's own order works. Lost voters that have resumed by themselves, and logged nothing, would then miss a true "close" until they were emptied.

**Cost.** One bit in a checkpoint after a `go-on`, and 4 bytes a wrap. Lost voters that have resumed and logged something keep their key while their order works, and so miss the survivors' revocations. Both sides tell of the split, and they must be emptied, as before.

**Left.** A stray that went on alone has a working order. It looks just like the sole survivor of a true order, so a mesh that has logged nothing still follows it, and one whose order stands for 70 s takes its key. `BesideAStrayConsole.OpenBugAnUnusedMesh…` is expected to fail.

**Tests.** `AfterADrill.TheStraysKeyShutsNoSoundGateOutIfTheDrillHadAnOrderToGoOn` and the three after it.
