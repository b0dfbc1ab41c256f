# A relay that got its keys late called a new console forged

The tester of proofs and revocation added a console before a relay had its first keys. Once it had them, the relay handed that console's command over as `forged`.

**Cause.** A node without keys passes over orders, and nothing read them afterwards.

**Fix.** The first boot with keys reads the saved log for orders. That costs one pass over the log, once, in a mesh that began without an authority.

**Test.** `VerdictStory.AUnitThatGetsItsKeysLateReadsTheOrdersAndChangesNoEarlierReading`.
