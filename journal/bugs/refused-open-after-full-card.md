# A refused "open" was obeyed at the next start

**Found by** the tester of the disks. A gate with a full card told its sender "too old", and opened when it was next started.

**Cause.** The refusal's save failed and was never tried again, so the command looked like a missed position.

**Fix.** Each step saves again. The node also shows its own saved report as `reported`, and a reported failure stands.

**Tests.** `ActModel.*`, `test_inbox_memory.py`.
