# `act` was stopped by the state of its folder

**Found by** the tester of the disks, and those of the clients' leads and the reports. A slow card or a removed folder silenced a siren. A write-protected card, or a trial under sudo, kept `act` from starting.

**Cause.** It saved only at the start time, made its folder once, opened its lock for writing, and could not open root's files.

**Fix.** It saves ahead by twice its slowest save, makes the folder again, and locks by reading. The service takes the folder over.

**Tests.** `Event.StartsOnTimeOnASlowCard*`, `StateFolder.ThatIsRemoved*`. The last two were checked only with their finders' scripts.
