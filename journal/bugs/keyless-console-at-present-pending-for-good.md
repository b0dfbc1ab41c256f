# A keyless console that started at the present called every command pending

Found by the tester of the keys' fixes. It came with the fix of [a console with a gap](refilling-console-accepts-forged-command.md). Once one console of an upgraded mesh had its keys, another that had none and had started at the present left each command `pending` for good, though every log had it.

**Cause.** A console with no keys threw away any count of orders that said the log has proofs, and waited for its refill. One that started at the present has no refill.

**Fix.** It goes on when the count says that it skipped no order. Later ones it reads itself. Nothing changes on the air.

Releasing its entries without a count was turned down: a console that had skipped its own replacement would call a forged command `accepted`. The test for that case failed at first for another reason. A keyless console that had skipped every proof said `accepted`, with no index, of an entry that it was holding. Now it says so only of an entry that it skipped.

**Left open.** Its commands stay `pending` until it gets its bundle if the count is not zero, if no node with keys has the whole log, or if it was added with no keys and may be from an old register. A console that release 1.0.0 added from an old register bears no such mark. If it skips the introduction that lacks it, it cannot know, and says `accepted`.

**Tests.** `VerdictAtPresent.AConsoleThatSkippedNoOrderCallsItsCommandAccepted`, `AConsoleThatSkippedItsRevocationCallsNoCommandAccepted`.
