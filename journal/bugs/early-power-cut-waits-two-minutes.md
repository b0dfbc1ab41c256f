# A power cut in a mesh's first minutes cost over two minutes

**Found by** a [ring of 3,000](../real-processes.md), which resumed after 160 s. No answer was wrong.

**Cause.** After a power cut the voters wait for the farthest console's evidence. Until the width is known, `Width::stretch_at_most()` takes all nodes to stand in one line. From 393 nodes on, that wait is 119 s.
The width counts as known 55 s after a boot, or on a wide field once it has not grown for 150 s. It takes ten minutes more while no way leads to some voter. Each boot starts that count again.

**Fix.** That wait is for a silent console, which may be any distance away. Once every console has spoken, the voters assume twice the width that is measured so far. They still wait as long for messages and checkpoints that they know to exist.

An added console that the voters' cards have forgotten is not among those that must speak. But another console's disk has its record, or its admission waited until the record had settled. `WidthStory.SoDoesThatOfAnAddedConsole…` plays that on a line of 80.

**Tests.** `NewMeshStory.TheOrderResumesInAMinute…`, whose line of 40 took 134 to 140 s, and `AndInHalfAMinute…`.

**Later,** [floods measured the width](../width-from-floods.md), which ended the long wait for a console that is off too.
