# A unit that missed `go-on` takes given-up commands from a lost unit

**Found by** the fixer of `go-on`, in the simulator. A relay is off while the lost side accepts commands, and starts with its disk beside a lost unit. It fetches and delivers them, and then raises the alarm like any lost unit.

**Fixed, if it has heard the mesh.** It took whichever checkpoint came first, and the lost unit's is brief. For 15 s from hearing a view that an order to go on has put ahead, it now takes only that history's. With both coming into range as it boots, it was misled in 4 runs of 40 before, and in none after. It can still be, if it has the lost unit's checkpoint before any frame of the mesh.

**Cost.** At the edge of a part that had a mistaken `go-on`, a node of the running mesh may wait 15 s longer for a checkpoint.

**No fix is possible if it hears only the lost unit.**

- **Bug.** The lost unit and its majority made commands stable. They went off, and the rest went on, out of range.
- **Twin.** The same, but nobody went on. The commands are accepted, and final, and the unit must get them.

Both units have the same disks in the two stories, and no frame of the rest reaches either. So they act alike.
Keeping back all that a node fetches until it sees the order work would part them only by failing the twin: a gate would miss an accepted "close" for as long as the order is paused. Nor would it cover a unit that was cut off and never restarted, or one that hears a lost majority which runs on.
An emptied unit is different, since it would replay a whole log, and can start over.

**Tests.** `HistoryChange.ANodeThat…`. The twin is `AUnitThatRestartsInAPausedMesh…`. Expected to fail: `OpenBugAUnitThatKeptItsDisk…`.
