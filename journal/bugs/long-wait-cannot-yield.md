# An urgent command that had waited four minutes followed a newer one

**Found by** the model of countermands, at seed 23904.

**Cause.** It yielded only to an entry that was surely given after it. But an entry tells a wait of over 254 s only as a bound, so none was.

**Fix.** Such a command counts as untimed, like one from before a restart, and waits for the log.

**Test.** `CountermandModel.NorIfTheOlderOneHasWaitedTooLong…`.
