# An older urgent "open" followed its console's urgent "close"

**Found by** the tester of the clients' record. A cut-off console took both, the "close" was retried elsewhere, and the console came back and sent the "open".

**Cause.** Urgent commands were never overtaken, as they "go first anyway".

**Fix.** An older urgent command loses its targets to a newer one that the log has. For the race, its entry names the newer ones, and the log voids it.

**Test.** `CountermandModel.*`.
