# A command from just before a unit's installation is not marked (open)

**Found by** the tester of the clients' record. A cut-off console's waiting command was stamped just after a change of view, and read `before_installation` false at a unit that was installed after it was submitted.
The gap was 0.5 s at a slow-down of 2, and 25 s at 16.

**Cause.** `submitted_stamp` takes the wait off the stamp, but not the stamp's lead over mesh time.

**Not fixed yet.** Only a bound on the lead is known. Taking that off would mark commands that were sent just after the installation, and a new gate would ignore them. An exact lead would have to travel with the command.

**Test.** `SubmittedStamp.OpenBugAStampsLeadDoesNotMakeACommandYounger`.
