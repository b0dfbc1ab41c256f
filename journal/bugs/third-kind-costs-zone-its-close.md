# One drone in a zone let its "sound" or "stop" void its "close"

**Found by** the tester of the clients' record. The "close" was cancelled whole, or `overridden` with no change of the roster.

**Cause.** The two commands contested that unit. The "close" then lost more members than it can leave out, or was made to rest on the roster.

**Fix.** If a command for one kind leaves the other kind its "close" or "sound", it contests no unit that it reaches only by a zone.

**Test.** `Precedence.AndUnitsOfAThirdKind…`.

**Cost.** Such a unit gets both commands, the older one last.
