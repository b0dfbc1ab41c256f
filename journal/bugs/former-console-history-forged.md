# A former console's history turned forged

The tester of proofs and revocation gave a mesh its authority after a console had been made a relay. All that console's old commands read `forged`.

**Cause.** Only ids that are consoles today were excused for entries from before proofs.

**Fix.** Any id is excused up to the first proof of any console.

**Test.** `Proofs.WhatAFormerConsoleSentBeforeThereWereAnyIsNotForged`.
