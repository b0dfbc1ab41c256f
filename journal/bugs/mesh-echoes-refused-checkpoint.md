# The mesh handed emptied relays the history that it had refused

**Found by** the fixer of commands, when a few more bytes on the air failed `NeedlessGoOn.EveryNodeSaysThatTheMeshIsSplit…`. On other seeds that story failed 15 times in 36.

**How it showed.** After a needless `go-on`, the stranded relays were stopped, emptied and started, as the alarm says. They came back in the stranded view, delivered nothing, and every node kept the alarm.

**Cause.** A node that is behind a checkpoint passes its symbols on. One that refuses it stays behind, so the sound nodes passed the stranded side's checkpoint to each other, and it outlived its source. An emptied unit takes the highest view that it hears, and never goes back.

**Fix.** A node passes on no checkpoint of another history until it has taken that history. After a fork that no order marks the view numbers show nothing, so a node that has refused a later view passes on none until its own view changes.

**Cost.** After an order to go on, its checkpoint crosses a region of emptied or lagging units one adoption at a time. A lost unit no longer passes the mesh's checkpoint to an emptied one behind it. Neither was timed.

**Left.** After an unmarked fork, a node passes on the first such checkpoint that it hears in each view, since it has not yet refused one.

**Test.** `CatchUp.NodesThatRefuseAnotherHistoryDoNotHandItToAnEmptiedOne`. A first version on a line of nodes, with the source gone, passed without the fix, and was dropped.
