# A returning console made a MAC for a replaced gate

The tester of proofs and revocation brought consoles back with empty disks. One was admitted before it had the orders, and its accepted command was `forged` at the gate.

**Cause.** It trusted a chain of orders that was behind.

**Fix.** A console signs in place of a MAC until it has read the log through the present, or after a late start has heard the mesh for a minute.

**Cost.** Meanwhile, a command of 150 to 220 bytes with targets takes two frames.

**Test.** `VerdictStory.AConsoleThatIsFetchingTheLogMakesNoMac`.
