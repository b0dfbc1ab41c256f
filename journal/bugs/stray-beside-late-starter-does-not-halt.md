# A stray whose only peers have started at the present does not halt

**Open.** Found by the tester of the sittings. It was so before them too.

**How it showed.** A unit with a drill's command returned beside one relay, which had started at the present. It stayed paused with an alarm, and delivered nothing more. But it did not halt, and the relay had no alarm.

**Cause.** Neither holds the other's hash at any index, so the logs cannot be compared.

**Tried.** Halting whenever no peer confirms the tip [halts sound units too](late-starter-halts-returning-unit.md).

**Test.** Expected to fail: `Either/Outpost.OpenBugAStrayHaltsThoughItsOnlyPeerHasStartedAtThePresent`.
