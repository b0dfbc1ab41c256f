# A lamp's commands make a console forget a refused "open"

**Found by** the tester of `act`'s fixes. After a power cut and a swap, the gate opened.

**Cause.** A console reminded the mesh only of failures among a unit's last four commands.

**Fix.** It counts only failures, and keeps a unit's last eight that differ.

**Test.** `OwnCommandsStory.AlsoIfAPowerCut…`.
