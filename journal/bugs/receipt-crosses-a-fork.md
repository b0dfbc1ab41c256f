# A receipt crossed a fork that old disks had caused

**Found by** the fixer of `go-on`, by reading. Four voters come back with old disks, and "close" gets the index of an "open" that a gate has reported on. The gate is switched on, and its report passes for that of "close".

**Cause.** Receipts named an entry by its index alone, and no view tells the two sides apart.

**Fix.** Unicasts, flooded sheets and census reports carry 16 bits of the entry's hash. A node believes one only once its own log has that hash there.

**Rejected.** Silencing halted nodes: the gate floods its last sheet at boot, before anyone halts.

**Cost.** Two bytes a receipt. A console takes a sheet only when it has the sheet's last entry, or [had it](no-receipt-after-start-at-present.md). A sheet that an earlier release saved has no hash, so the console asks again. One false receipt in 65,535 still passes.

**Tests.** `ForkByOldDisks.NoReceiptCrossesIt`, `ReceiptHistory.AConsoleTakesOnly…`.
