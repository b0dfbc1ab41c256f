# A suspended console never passed its event on

**Found by** the tester of the actuators.

**Cause.** The two minutes of telling ran on while it slept.

**Fix.** They count only running time.

**Test.** `EventStory.AConsoleThatSleptTellsItAgain`.
