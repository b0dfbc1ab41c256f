# An urgent "close" expired behind the console's own signatures

**Found by** the tester of the limits. After a `revoke` of 100 gates, an urgent "close" waited 30 s and expired, in a mesh that worked.

**Cause.** The console queued an urgent late signature of 1 KB for each gate, and the next as soon as one was logged. Every urgent admin record went before the crew's commands.

**Fix.** A late signature goes behind the crew's urgent commands. Three are open at most, so they fill neither the urgent places nor the air. A replacement that has enrolled is served before an id that is only revoked. Each unit's oldest still go first, since a signature says that there will be none for earlier entries.

**Cost.** Many swaps at once get their signatures later.

**Tests.** `CommandQueue.ALateSignatureGoesBehind…` and `SwapStory.AConsoleHasOnlyAFewLateSignaturesOpenAtOnce`.
