# After a zone's "sound", its "close" did not countermand an expired "open"

**Found by** the tester of the clients' record. The retry of that "open" reopened the gates.

**Cause.** An urgent entry leaves out what an earlier one to the same units has named. But a "sound" names no command for gates.

**Fix.** An earlier entry covers only the commands that it could name.

**Test.** `Precedence.ACloseNamesTheExpiredOpen…`.
