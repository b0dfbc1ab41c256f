# A board that booted with its old boot id opened a gate

**Found by** the tester of the outside world. The last boot's readings lay in the future, and counted as now.

**Cause.** The kernel's id alone named a boot.

**Fix.** A start in the future is none. The packages' services also draw a name for the boot into `/run/emberline-boot`, for the time after the uptime has passed those readings. That was not run under systemd.

**Tests.** `DatingOfRequests.AStartInTheFutureIsNone`.
