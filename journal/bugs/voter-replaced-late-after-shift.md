# A voter that died as the consoles went off was replaced late

**Found by** the tester of the order: it took 226 s.

**Cause.** Its silence counted only from the drop of the consoles, which waited 3 s for each.

**Fix.** Silence is [timed across views](restarting-voter-blocks-replacement.md), and sources past the twelfth share a turn. It takes 127 s.

**Test.** `OrderSeats.AVoterThatDiesAsEveryConsoleGoesOff…`.
