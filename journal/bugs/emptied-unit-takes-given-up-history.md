# An emptied unit took the history that go-on gave up

**Found by** the tester of the order's fixes. A relay was emptied in range of the mesh and of a unit of the lost side. In five starts of eight it took that unit's view, and halted or delivered the given-up commands.

**Cause.** That unit still answered requests for a checkpoint, and an empty node adopts the first. Its tip then made it refuse the mesh's.

**Fix.** A node gives no checkpoint of its own within a minute of hearing a neighbour that an order to go on has put ahead of it.

**Rejected.** Silence for as long as the alarm stands: after a mistaken `go-on` the running mesh has the alarm, and must serve the other side once that is emptied.

**Cost.** While a mistaken `go-on` stands, the nodes that hear its side serve no checkpoints, even to their own.

**Open.** A lost unit that has not heard the mesh cannot know, and still misleads an empty one. A cure must let a node give up a checkpoint that it has adopted, and none was tried. The manual says to switch such units off first.
Expected to fail: `CatchUp.OpenBugANodeThatCannotHear…`.

**Tests.** `CatchUp.ANodeThatHearsItWasLeftBehind…` and `ANodeServesAgain…`.
