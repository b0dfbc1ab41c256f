# A console with a dead modem and a working link showed every unit as unknown

**Found by** the tester of the connectors. No unit was ever `SILENT`.

**Cause.** The host withheld ages whenever its radio did not work, though a modem's port still keeps time.

**Fix.** It asks `keeps_time()`, also for mesh time and unbroken time.

**Test.** `test_a_console_with_a_dead_modem_takes_a_census_by_its_link`.
