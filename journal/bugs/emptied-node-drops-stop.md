# A siren's "stop" is dropped after its node was emptied

**Found by** the tester of `act`'s fixes.

**Cause.** [A fix](safe-event-repeats.md) took any safe event from before the installation for one that may have happened, though `act` had kept its file.

**Fix.** A safe event is in doubt only if the file is new or lost.

**Test.** `Event.ThatIsSafeHappensThoughItsNodeWasEmptied…`.
