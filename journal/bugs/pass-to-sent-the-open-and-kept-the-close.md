# `sign-off --pass-to` handed over an "open", and kept the later "close"

**Found by** the tester of the clients. The "open" was urgent, and the routine "close" had a key that is no UUID. The closed gate opened.

**Cause.** An urgent command was held back only for an urgent one. The check also went by arrival, and knew nothing of zones.

**Fix.** A command stays if any that stays has its topic, may share a target, and may have been given later.

**Tests.** `PassingOn.NorWithout…`.
