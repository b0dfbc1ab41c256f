# A zone was confirmed without a gate that was added with no console

**Found by** the review of known issues. `provision` wrote the bundle and only warned. The gate never came on, and nobody missed it.

**Cause.** Nothing had told the mesh of the gate.

**Fix.** `provision` [writes no such bundle](../roster-tools-end-with-zero.md) until a console has logged the gate. With `--unawaited` the fault remains.

**Test.** `test_no_bundle_is_written_for_a_gate_that_its_zone_does_not_await`.
