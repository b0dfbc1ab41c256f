# After a restart, a console's newer command lost to its own older one

**Found by** the tester of the clients' record. Two phones gave a cut-off console "open" and, 10 s later, "close". After its restart the "close" was superseded.

**Cause.** A leftover had no start on any of the console's clocks, so only one giver's count could order two.

**Fix.** Each command is saved with its span on the console's own clock, which stands between boots. Its entry carries that.

**Tests.** `SavedSpan.AConsolesOwnLeftovers…`.
