# A restored register passes over a gate that moves back (open)

**Found by** the tester of the clients' record. A gate moved to another zone after the backup, and today's roster has it in the old one again. Its bundle is not written, and it obeys the wrong zone with no alarm.

**Cause.** `provision` compares a relay only with the restored copy, and with the bundle in the folder if there is one.

**Not fixed yet.** Writing every absent relay anew after a restore would be safe, but means new tokens and a visit for each. The relay's own revision could tell instead, through the census. Neither has been tried.

**Test.** `test_a_relay_that_moved_after_the_backup_is_moved_back`, which is expected to fail.
