# An inherited "close" was never carried out

**Found by** the tester of the operator's tools. The gate had been off for the old mesh's last command, and stayed open.

**Cause.** A successor has none of the old keys, so it called every inherited entry `unproven`.

**Open.** [A fix](../inherited-proofs.md) was undone, since it [replayed old commands](successor-replays-old-commands.md). `test_a_successor_offers_the_close_that_its_gate_had_yet_to_carry_out` is expected to fail.
