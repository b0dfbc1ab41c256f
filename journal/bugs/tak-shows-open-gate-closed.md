# TAK labelled an open gate "close"

**Found by** the tester of the connectors. Another console had opened it.

**Cause.** The label had the last census's state, whatever had been commanded since.

**Fix.** It says `UNCONFIRMED` until the outcome is known.

**Test.** `test_tak_does_not_vouch_for_a_gate_that_another_console_has_moved`.

**What the tester of the fix found.** An old state that matched the command passed for its outcome. It must be the newer.
