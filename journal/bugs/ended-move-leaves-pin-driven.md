# A move that is ended leaves its pin driven

**Found by** the tester of the page and the tools, by stopping `act` in mid-move.

**Cause.** The program got SIGKILL at once, and the manual's script did not trap SIGTERM either.

**Fix.** Every move that is ended gets SIGTERM and 2 s first, and the script traps it. A program that ignores the signal now runs 2 s longer.

**Test.** `Program.ThatIsStuckMayTidyUpToo`.
