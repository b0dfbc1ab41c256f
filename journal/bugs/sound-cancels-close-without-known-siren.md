# A zone's "sound" cancelled its gates' "close" unless a member was a known siren

**Found by** the tester of the clients' record.

**Cause.** Overtaking took its bystanders from the rule for receipts, which then awaits everyone.

**Fix.** A gate stands by at its zone's "sound", whatever the other members are.

**Test.** `Bystanders.AGateIsNotOvertaken…`.
