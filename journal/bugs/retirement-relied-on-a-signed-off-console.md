# A retirement relied on a console that had signed off

**Found by** the tester of the seats' fixes. In a mesh of three, a console signed off, and was still on while a relay was retired. Both commands ended with 0. Once both units were off, the order stopped.

**Cause.** A seat was given up when most of the other voters answered, and that console's answer counted.

**Fix.** Retirement and sign-off share one rule for which voters may be switched off, and neither counts those.

**Test.** `SeatStory.ARetiredVoterKeepsItsSeatIfTheRestWouldNeedAConsoleThatHasSignedOff`.
