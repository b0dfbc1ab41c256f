# A key was delivered twice by a console that had kept its time through a power cut

**Found by** the tester of the record. The retry had gone through a spare with the same bundle, and the first console sent its first try on its return. It came with [an earlier fix](first-try-waits-for-search.md).

**Cause.** The console compared its own mesh time, which was ahead by the outage, with the spare's last stamp.

**Fix.** That comparison counts only before a boot's first admission, only if the other's stamp is also older than the first time that the field vouched for, and not if mesh time has leapt since that stamp.

**Cost.** Any other first try from before an admission that shows another copy's commands waits for the search.

**Second fix.** The tester of the commands showed that cost with no copy at all: after any leap since a console last sent, an urgent first try that is typed before its new disk's admission waits for the refill, and may expire.
Counting only a break after this boot's first trusted time was tried, and fails the second test below. A break is a stamp of the time that was left, so a small leap an hour ago and a leap of an hour just now look alike.
Hellos and disks now also carry where the leap landed, in 2 to 4 bytes, and a first try from after that does not wait. `Retry.AFirstTryLongAfterALeapDoesNotWaitForTheSearch` shows it.

**Tests.** `Retry.AFirstTryWaitsIfItsConsolesClockMayHaveRunOnWhileTheFieldsStood`, `Retry.NorDoesAFirstTryGoByATimeThatHasLeaptSinceAnotherBootSent`.
