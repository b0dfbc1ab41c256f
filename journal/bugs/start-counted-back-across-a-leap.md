# A start was counted back from a boot, across a leap of the clock

**Found by** the fault search: `swarm --first 5570366 --seeds 1 --trait givers --trait ip_links --trait clock_steps`. A command started after the end of one that was given 5 s later.

**Cause.** By a trace, the start came from `CommitTrail::start_at`, for a command that was given about 18 s before its console booted. A unit that had missed a power cut had made mesh time leap in between. By reading, `start_by_marks` counted back over that leap, since the ledger on the disk had no break for it yet.

**Fix.** None yet. It is the known issue `start-before-boot`.

**Tests.** None: the seed shows it only until something changes the luck.
