# Voters notice a second power cut only after their wait

**Found by** the fault search. Seeds 3000065034 and 4000006959 recovered after 182 and 248 s, against a limit of 180. No answer is wrong. The test is `NewMeshStory.VotersThatRestartInTheWaitForConsolesCostOnlyOneMoreWait`.

**Cause.** The field's width was [not yet measured](early-power-cut-waits-two-minutes.md), so the wait for consoles was 119 s. On the first seed, four voters restarted in the middle of it, and promised the same round again. The others saw that the boots had changed only in the next round, a minute later, and all waited again.

On the second, voters restarted three times, and all nine began a new wait after the last. But the round was still the same, and at the voter traced, six of the nine promises were from boots that had ended. So that whole wait was void, which showed only when the next round opened, 122 s later.

On seeds 1 to 4 the first test's order resumed 244, 200, 123 and 244 s after the restart, so seed 3 escapes.

**Fix.** A voter that finds an earlier boot's promise in its place opens the next round at once, but only once, or two copies would take turns for ever. Why the width stayed unmeasured for four minutes, beside IP links, was not traced.
