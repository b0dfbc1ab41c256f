# A pause counts towards no age before the console has heard the mesh

**Found by** the fault search, and listed as `paused-clock-age`. An "open" of 64 s read at most 8 s old.

**Cause.** Such a console cannot tell a pause from time in which it was off, and takes it for the second.

**A fix that was undone.** Each step of mesh time was added to the wait of the open commands. That closed the bug. But the tester of the gates' fixes then showed that a truck which had just been switched on could not sound a siren: its first step makes up for the time that it was off, and the command failed as too old. That takes only plain use, so it is the worse bug, and this one is open again.

**Tests.** `OpenBug.ACommandsAgeCountsAPause…`, and `SavedSpan.ACommandAtAConsoleThatWasJustSwitchedOnIsYoung`.
