# A restarted console can call a live command expired for a few seconds (open)

**Found by** the tester of the record, at 2 of 40 restarts with 30% loss and 4 commands a second. It is the rest of [follower-reads-false-expired](follower-reads-false-expired.md).

**How it showed.** A follower, and a plain read after `caught_up`, got `expired` for up to 3 s, with a year to run. A follower is told only once.

**Cause,** by reading. The view that admits the console can come before any hello that offers it the time. That view vouches only for stamps after its start, but it is enough to release the readers.

**Not tried.** Readers could wait for an offer of the time. After a power cut to the whole field none need come, so that wait needs a limit, and would only make this rarer.

**Test.** `AgeStory.OpenBugARestartedConsoleThatHasCaughtUpCallsNoLiveCommandExpired` is expected to fail.
