# A console that has signed off signs for no swapped gate

**Found by** the tester of the core. The gate never took its last long command, and its alarm asked for a console that was on.

**Cause,** as read. A late signature is a command, and that console sends none.

**Open.** No fix has been tried. `SwapStory.OpenBugAConsoleThatHasSignedOff*` is expected to fail.
