# An unplugged modem raised no alert for minutes on a slow radio

**Found by** the tester who tried old bugs again. At a slow-down of 32 it would take 16 minutes.

**Cause.** Only the alert for a pause fired, and its limit grows with the slow-down.

**Fix.** A modem that does not answer is an alarm, whose alert takes a minute on any radio.

**Test.** `test_real_radios.py::test_an_unplugged_modem_expires_no_entry`.
