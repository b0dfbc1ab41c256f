# An event was lost at a console that returned from an ended history

**Found by** a story of drills, and known as `stray-event`.

**Cause.** The console answered the event with its own bulletin, which nobody else could read, and then halted.

**Fix.** Every unit keeps its own events until its order has worked since, and sends them again if it halts or follows another history first. A console asks for a pulse when it raises one.

**Cost.** Two more writes for each event. An event from a drill's last minute at a forgotten relay can reach the mesh.

**Tests.** `BesideAStrayConsole.AnEventThatItRaisesBeforeItHalts…`.
