# Voters gave up their seats to a dead stand-in

**Found by** the tester of the order. The stand-in failed in the last 10 s of its wait. All nine voters returned, and moved to a view whose only voter it was.

**Cause.** A relay beside it announced its choice.

**Fix.** Only the stand-in does. One that fails after it has moved still needs a second order.

**Test.** `LapsedGoOnStory.VotersThatReturnResumeWheneverTheStandInFailedBeforeItMoved`.
