# After a restore, `revoke` took a new theft for a repeat

Found by the tester of the operator's tools. A `revoke` had lost its console, and left its note. The relay was replaced, and the register put back from a backup. When the new relay was stolen, `revoke` signed nothing and ended with 0.

**Cause.** The note was doubted only if it had been copied itself. `--update-register` brought its order back into a register that had never seen the replacement. A backup that held the order did the same with no update.

**Fix.** Whoever locks a register that [is a copy](old-folder-writes-stale-zones.md) breaks the note's seal first. The cost is one needless order, if the unit had no new bundle.

**Test.** `test_a_register_that_is_put_back_beside_a_note_takes_no_later_theft_for_a_repeat`.
