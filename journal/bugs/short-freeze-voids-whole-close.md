# After a short freeze, an urgent "close" was void at all its gates

**Found by** the tester of the clients' record.

**Cause.** The admission stood, so the console took its log for read. It sent the command whole, and that yielded to a newer one for one of its gates.

**Fix.** With such a command behind it, it waits for one crossing. A retry that is still on its way then can void it yet, and its sender is told.

**Test.** `Precedence.AnUrgentCloseThatMayLoseSomeTargets…`.
