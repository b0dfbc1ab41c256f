# With an outdated roster, urgent commands expired behind routine ones

Found by the tester of the console's fixes: behind 30 s of routine commands, an urgent "close" to a zone expired, and so did a later one to a unit.

**Cause.** The fix of [routine-follows-urgent.md](routine-follows-urgent.md) let every older command with targets go first, without a bound.

**Fix.** It gives way to 8 KB at most, and not within 5 s of its expiry. Otherwise it goes at once, and the older ones are `cancelled`.

**Cost.** Those may have been for units outside the zone. The console cannot know, and no encoding says "unless you are in this zone", so one of the two must lose. Their senders are told, with `cancelled_by`.

**Tests.** `Zone.AtAnOutdatedConsoleUrgentOnesDoNotWaitForABacklog` and `Zone.AtAnOutdatedConsoleAnUrgentOneGivesWayOnlyWhileItHasTime`.
