# A restarted console held new events back for minutes

**Found by** the tester of the disks, just after 200 events.

**Cause.** It paid for all standing bulletins as if they were new. After a longer stop it told old events again before it answered new ones, which took 67 s.

**Fix.** A bulletin is paid from its own time, and events whose units wait go first.

**Test.** `EventStory.ARestartedConsoleDoesNotPay…` and `EventStory.ANewEventIsAnswered…`.
