# A retry was called `unsent` before the log was whole

**Found by** 30,000 seeds of the fault search from 1,400,000,000, at `6f80804c`. Three failed.

**Seed 1400013545.** A console that had been jammed entered a new view, and so knew that its cut was stable, before it had the messages up to there. Its log had no gap and all of it was judged, so it called a retry `unsent` whose first try was entry 6.
The queue now goes by the commit point, and not by what is stable. That seed passes with this change alone. No story plays the case.

The other two asked for more than is promised, and their checks were narrowed:

- **Seed 1400001636.** One keyed command waited at two consoles. An urgent command to a zone came to one of them, and the first command's target then joined that zone. The other console's try followed the urgent entry.
  Naming the key in the urgent entry would cancel unrelated tries far more often. An exact cure needs a second kind of mark, which the roster judges; it was not built. The manual now states the case.
- **Seed 1400011699.** Eight voters had gone on by themselves, and came back after a second `go-on` without them. They caught up with their own history, which is a stated limit.
  Three then stay paused with the alarm of a split. The simulated operator does not empty those, so **that seed still fails**, on progress.
