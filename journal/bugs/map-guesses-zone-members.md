# A map gave today's members as a command's targets

**Found by** the fixer of the zones, in looking for the same mistake elsewhere.

**Cause.** An entry names only its zone. Without the sender's receipts, the GeoJSON export took the members from the present roster, and did not say so.

**Fix.** The property `target_from` says which it is. Leaving those points out would empty the map of every other console's commands to zones, though rosters seldom change. The sender's own export has the true targets.

**Test.** `test_a_map_has_every_command_and_needs_places`.
