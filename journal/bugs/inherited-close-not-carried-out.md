# An inherited "close" was never carried out

**Found by** the tester of the operator's tools. The gate had been off for the old mesh's last command, and stayed open.

**Cause.** A successor has none of the old keys, so it called every inherited entry `unproven`.

**Fix.** It stays `unproven`, and out of the inbox. `act` [takes up](../inherited-proofs.md) a signed safe position that has no expiry, and that nothing of its topic follows. One with only a MAC, of over about 150 bytes, must still be sent again.

**Test.** `Successor.TakesUpOnly…` and `test_inherited_close.py`.
