# An heir's urgent command cancelled a newer, passed "close"

**Found by** the outside drill.

**Cause.** The whole wait of a passed command counted as measured, though it is rounded up and has its client's claim in it.

**Fix.** It is the older only if it reached its first console over 2 s before the other was given.

**Test.** `Precedence.APassedCloseIsNotOlder…`.
