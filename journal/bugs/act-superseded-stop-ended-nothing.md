# A "stop" that was followed at once ended nothing

**Found by** the tester of `act`'s rewrite and the tools' fixes. "Stop" and a new "sound" came during a long sounding, and both waited behind it.

**Cause.** Only the next command to run could end an event.

**Fix.** A safe command with no start time is judged by itself for that.

**Test.** `Event.IsEndedByASafeActionThatIsSuperseded`.
