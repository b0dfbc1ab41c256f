# A frozen node held up "close" for a minute

**Found by** the tester of `act`'s rewrite and the tools' fixes. The gate had read the command, and closed 29 to 60 s late.

**Cause.** Each call to the node could take 30 s.

**Fix.** While a safe move is outstanding, a call ends when that must go, but gets at least 2 s.

**Test.** `Gate.AFrozenNodeHoldsUpACloseForNoLongerThanAPausedMesh`.
