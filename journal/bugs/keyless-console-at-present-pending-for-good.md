# A keyless console that started at the present called every command pending

Found by the tester of the keys' fixes. It came with the fix of [a console with a gap](refilling-console-accepts-forged-command.md). Once one console of an upgraded mesh had its keys, another that had none and had started at the present left each command `pending` for good, though every log had it.

**Cause.** A console with no keys threw away any count of orders that said the log has proofs, and waited for its refill. One that started at the present has no refill.

**Fix.** It goes on when the count says that it skipped no order. Later ones it reads itself. Nothing changes on the air.

Releasing its entries without a count was turned down: a console that had skipped its own replacement would call a forged command `accepted`. The test for that case failed at first for another reason. A keyless console that had skipped every proof said `accepted`, with no index, of an entry that it was holding. Now it says so only of an entry that it skipped.

**Second fix.** A count said too little. Such a console stayed `pending` after another's order, and one that release 1.0.0 had added from an old register called its forged commands `accepted`. Stories showed both.
The answer now lists the consoles that the authority began with and has not voided, and a console with no keys goes on only if it is listed. That costs two bytes a console in a rare notice, in an upgraded mesh.

**Left.** Its commands stay `pending` until it gets its bundle if it is not listed, if no node with keys has the whole log, or if it was added with no keys by this release.

**Tests.** `VerdictAtPresent.AConsoleThatSkippedNoOrderCallsItsCommandAccepted`, `AConsoleThatSkippedItsRevocationCallsNoCommandAccepted`, `AConsoleThatSkippedAnothersOrderCallsItsCommandAccepted`, `AConsoleThatTheAuthorityLacksCallsNoCommandAccepted`.
