# A command from just before a unit's installation was not marked

**Found by** the tester of the clients' record. A cut-off console's waiting command was stamped just after a change of view, and read `before_installation` false at a unit that was installed after it was submitted.
The gap was 0.5 s at a slow-down of 2, and 25 s at 16.

**Cause.** `submitted_stamp` took the wait off the stamp, but not the stamp's lead over mesh time.

**Fix.** A lead beyond the usual 104 ticks travels with the command, and is taken off too. What error remains is bounded, so a folder is dated that much after its boot. It was dated by its first trusted time, which could be sooner.

**Cost.** Up to 6 bytes on commands in the seconds after an admission. Commands of a new unit's first 2 s are marked, or of about 1.1 s times the slow-down and a second more.

**Tests.** `SubmittedStamp.AStampsLeadDoesNotMakeACommandYounger` and `CommandQueue.NoWaitAndNoLeadMakesABroadcastYounger`.
