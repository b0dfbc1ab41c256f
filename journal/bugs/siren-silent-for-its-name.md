# A siren stayed silent for another spelling of its name

**Found by** the tester of the connectors: "Siren 4" neither sounded nor reported for "siren-4".

**Cause, fix and test:** as in [a siren took another's time](siren-takes-anothers-time.md).
