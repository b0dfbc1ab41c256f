# A dead target delayed the receipts of others

**Found by** the tester of the clients' record: after a command to a dead unit, a live one's lost receipt took 104 s.

**Cause, fix and test:** as in [one open receipt delayed all others](receipt-takes-a-quarter-hour.md).
