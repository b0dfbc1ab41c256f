# Two "close" commands left a gate open

**Found by** the tester of the clients' record. An urgent "close" waited over 30 s behind an older one that never expired. The gate refused it as too old, but it superseded the other. The outside check had met the first half as `close-too-late`.

**Cause.** A command that outstayed its expiry was logged with no time left, even if its sender had named no expiry.

**Fix.** It goes as if it had been stamped in time, so the default expiry does not travel.

**Cost.** An urgent command that stayed is obeyed past the default 30 s. An "open" must still be within `act --within`.

**Tests.** `Giving.AnUrgentCommandOutstaysItsExpiry…` and `GivingModel`.
