# A key was delivered twice by a console that had kept its time through a power cut

**Found by** the tester of the record. The retry had gone through a spare with the same bundle, and the first console sent its first try on its return. It came with [an earlier fix](first-try-waits-for-search.md).

**Cause.** The console compared its own mesh time, which was ahead by the outage, with the spare's last stamp.

**Fix.** That comparison counts only before a boot's first admission, only if the other's stamp is also older than the first time that the field vouched for, and not if mesh time has leapt since that stamp.

**Cost.** Any other first try from before an admission that shows another copy's commands waits for the search.

**Tests.** `Retry.AFirstTryWaitsIfItsConsolesClockMayHaveRunOnWhileTheFieldsStood`, `Retry.NorDoesAFirstTryGoByATimeThatHasLeaptSinceAnotherBootSent`.
