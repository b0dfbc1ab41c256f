# A retry was stopped by its date, and its first console then sent it

**Found by** the tester of the fixes to urgent commands. The gate reopened.

**Cause.** Only the console that took the retry knew that it was the older.

**Fix.** That console logs a countermand for it.

**Test.** `KeyDate.WhatADateHasStopped…`.
