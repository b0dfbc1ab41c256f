# A console that returned after go-on halted the mesh

**Found by** the tester of the operator's tools. It had a command that the operator had given up, so the logs did differ, and every neighbour halted for good.

**Fix and test:** [a halt now ends](halted-remedy-does-not-work.md) once that console has taken the mesh's checkpoint, or has been emptied. `go-on` says to empty such units first.

**What is left.** Until then its neighbours halt, since no node saves the order to go on. The case as found healed by itself in one run of four, so it is open: `GoOnStory.OpenBugACommandThatOnlyTheGone…`.
