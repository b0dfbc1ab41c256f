# An emptied unit carried a drill's event into the real mesh

**Found by** the tester of the core. A unit with an empty folder came on beside a forgotten console, 15 s before the field. The real console then listed the drill's fire.

**Cause.** The unit followed the stray until it saw the mesh's order work. Starting over forgot the log, but not the bulletins, nor a console's duty to tell its events again.

**Fix.** `EventTrial` sees that the new view does not come from the last. The node then retires its bulletins and appeals, and tells nothing again that it has heard.
That alone would lose a real event of its own that only the stray had answered, since the same leak carried it. So until it has seen an order work, a node keeps its first 64 events, and sends them again when it starts over.

**Cost.** One more record for each event that a unit raises before it has seen an order work.

**Left.** An emptied console keeps the drill's event in its own list. It cannot tell it from a real one, and events must get through while no order works.

**Test.** `BesideAStrayConsole.*`, by radio and by link.
