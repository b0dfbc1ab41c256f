# A restored register passed over a gate that moved back

**Found by** the tester of the clients' record. A gate moved to another zone after the backup, and today's roster had it in the old one again. Its bundle was not written, and it obeyed the wrong zone with no alarm.

**Cause.** `provision` compared a relay only with the restored copy, and with the bundle in the folder if there was one.

**Fix.** A unit's answer to a census has a hash of its zones. `--update-register` takes a census, and the next `--rename` writes every relay that gave another hash or none. The relay's revision would have been shorter, but two copies of a register count their revisions apart.

**Cost.** A visit to each relay that is off during that census, or that it misses. In a mesh with zones, a console's first census fetches a report from every unit, as it does once units have states.

**Tests.** `test_a_relay_that_moved_after_the_backup_is_moved_back`, `test_a_restored_register_writes_only_the_relays_that_show_other_zones`.
