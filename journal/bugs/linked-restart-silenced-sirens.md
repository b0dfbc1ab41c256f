# A linked console's restart silenced the sirens that it had ordered

**Found by** the second tester of the clients' record. After a restart of one second, no unit could tell the time since any of its stamps, and timed commands failed as "time unknown".

**Cause.** The new boot's bridge replaced the only one that led to the old clock.

**Fix.** Each boot remembers the lag of every clock of the order that it has once measured (`clock_memory`). A unit that itself restarts after that still cannot tell, which is the known issue `start-unknown`.

**Tests.** `TimedStart.OutlastsTheRestartOfALinkedConsole`.
