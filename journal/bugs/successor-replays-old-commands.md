# A successor replayed old commands

**Found by** the testers of `act`'s and the successor's fixes. A siren sounded again, and a gate obeyed a "close" that it had refused or that an "open" had superseded. The inbox gave an old "open" as live, without the long "close" after it.

**Cause.** [Signed inherited entries stayed authentic](../inherited-proofs.md), but long ones did not. Reports and ages were not inherited.

**Fix.** That is undone: no inherited entry is authentic.

**Test.** `test_a_successor_offers_no_command_that_a_long_one_had_superseded`.
