# A first `done` waited 15 s after a console's restart

**Found by** the tester of the commands' fixes.

**Cause.** The mesh keeps each unit's last flooded receipt. A restarted console took one of an earlier boot for live, and so for a twin's. The same mistake spared the first live `done` its 3 s, if the kept receipt was of the same boot.

**Fix.** A sheet on entries from before this boot, or before its last checkpoint, says nothing of who answers a later entry. Two boots that answer the same entry, or live ones, still wait 15 s. No cost.

**Tests.** `DoneHold.*`.
