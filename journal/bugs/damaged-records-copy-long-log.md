# Damaged records made a start copy a long log

**Found by** the maintainers, and listed as a known issue. On a card that is over half full, the copy never ends.

**Cause.** Any damage at a start brought a rebuild.

**Fix.** If a long log has lost no write, its first fold renames the table of records, and saves the sound ones in a new one. That is one transaction, so the damage shows again until it is done.

**Left.** The node still judges its log again. And a database that is behind its seal is still rebuilt, since a checkpoint may have left pages of the lost writes in it. Keeping the old file beside a new one would spare that copy, but a read would then fall back to an outdated row whenever a newer one is lost.

**Tests.** `LongRun.ALongLogsDamagedRecords…`, and `LongRun.OpenBugALostJournal…` for what is left.
