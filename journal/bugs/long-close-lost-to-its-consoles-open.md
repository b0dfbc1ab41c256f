# After a power cut, a "close" of 196 bytes lost to its own console's older "open"

**Found by** the second tester of the clients' record. It was given just as the "open" was stamped.

**Cause.** Only their other clocks could order the two, and the "close" left those out to save a frame.

**Fix.** It keeps them if they order it against an entry that this console has stamped.

**Cost.** A second frame for such a command.

**Tests.** `Giving.NoCommandSavesAFrameByLosingToItsConsolesOlderOne`.
