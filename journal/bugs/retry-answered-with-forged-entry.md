# A retry was answered with a forged entry

The tester of proofs and revocation repeated, at a console's replacement, a command that had landed behind the order. It was `accepted` at the forged entry's index, and never sent.

**Cause.** The console's own judge passed over the orders that its bundle knew, so the old unit's entries all seemed sound.

**Fix.** [One judge](replaced-console-still-applies.md). A replacement learns of its predecessor's entries only once they are judged, and never of forged ones.

**Test.** `VerdictStory.AForgedEntryAnswersNoRetryAtTheReplacement`.
