# Signing off stopped a small mesh

**Found by** the tester of the operator's tools. Three of six voters were consoles, and each was told that it could be switched off.

**Cause.** `sign-off` heeded only the console's place as a source.

**Fix.** Status gives `vote_needed`, which counts consoles that have signed off as gone. `sign-off` then says to leave the console on, and ends with 1. Giving the seat up was rejected: fewer voters keep fewer copies of each command.

**Tests.** `OrderSeats.AConsoleThatSignsOffKnows…` and `tests/e2e/test_voters.py`.
