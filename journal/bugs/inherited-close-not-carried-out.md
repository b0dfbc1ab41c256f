# An inherited "close" was never carried out

**Found by** the tester of the operator's tools. The gate had been off for the old mesh's last command, and stayed open.

**Cause.** A successor has none of the old keys, so it called every inherited entry `unproven`.

**Fix.** Its bundles [say which were authentic](../inherited-proofs.md).

**Test.** `test_a_successor_keeps_what_its_source_could_prove_and_bars_an_old_open` and `InheritedProofs.*`.
