# TAK labelled an open gate "close"

**Found by** the tester of the connectors. Another console had opened it.

**Cause.** The label had the last census's state, whatever had been commanded since.

**Fix.** It says `UNCONFIRMED` until the outcome is known.

**Test.** `test_tak_does_not_vouch_for_a_gate_that_another_console_has_moved`.
