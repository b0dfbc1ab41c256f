# A card from a drill with `go-on` gave the mesh its key and its log

**Found by** the tester of the fixes to keys. The story that repeats it showed more: a mesh that had logged nothing since its cards were put back took the drill's view, and delivered the drill's commands. That needed no change of key.

**Cause.** Keys and checkpoints of a later history were exempt from the comparison of [sittings](../sittings.md), as if only the real mesh could have had an order to go on.

**Fix.** The exemption for keys is now only for a node with no history. A checkpoint says whether its sender has seen the order work, and a node whose sitting it lacks takes it only then.

**Rejected.** To refuse such a checkpoint whenever the node's own order works. Lost voters that have resumed by themselves, and logged nothing, would then miss a true "close" until they were emptied.

**Cost.** One bit in a checkpoint after a `go-on`. If the survivors have changed the key, such voters no longer rejoin while their own order works. Both sides tell of the split, and they must be emptied.

**Left.** A stray that went on alone has a working order. It looks just like the sole survivor of a true order, so a mesh that has logged nothing still follows it, and one whose order stands for 70 s takes its key. `BesideAStrayConsole.OpenBugAnUnusedMesh…` is expected to fail.

**Tests.** `AfterADrill.NorDoesItIfTheDrillHadAnOrderToGoOn` and the two after it.
