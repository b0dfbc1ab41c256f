# A zone's "open" followed its sender's "close" at a gate that had joined during a cut

**Found by** the tester of the clients' record.

**Cause.** Dates took only the members that the console knew when it took the command.

**Fix.** The entry leaves out the later entries' other units too, as it does for its own console's.

**Test.** `KeyDate.AZonesOpenLeavesOut…`.
