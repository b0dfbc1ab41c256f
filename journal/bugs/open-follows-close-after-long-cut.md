# After a long cut, an "open" followed its sender's urgent "close"

**Found by** the tester of the urgent commands' second fixes.

**Cause.** A first try waited for the log only in its first 15 s, which the cut had used up. And a console that was not dropped counted the log as read once it had what was there at its admission.

**Fix.** A first try that was held up waits as a retry does. The log counts as read through a commit point only once all that it had then is judged.

**Test.** `KeyDate.NorAfterALongCutWithALongLog` and the two after it.

**Cost.** Behind a long log, such an "open" or "stop" is `unsent` if it holds up another command for its targets.
