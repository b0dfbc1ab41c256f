# A replaced console got a long broadcast accepted

**Found by** the tester of the authority. The old console was switched on while its replacement was off, and a program submitted at once. Relays read the entry as `unproven`, like any true broadcast of 200 bytes.

**Cause.** It stamped the command before it had read of its own end, and such a broadcast has no proof.

**Fix.** A console that may lack a record of the roster signs all that it sends. Every node then reads the entry as `forged`.

**Test.** `FormerHolderStory.AConsoleThatMayHaveMissedItsEnd*`.
