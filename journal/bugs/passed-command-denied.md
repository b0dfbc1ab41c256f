# A command that was passed on was refused, or called cancelled

**Found by** the tester of the commands. The other console had carried it out.

**Cause.** Neither the withdrawal nor the receipts heeded the offer.

**Fix.** The offer is saved, and both heed it.

**Test.** `Precedence.ACommandThatWasPassedOn*`.
