# Under load, `revoke` takes minutes to change the key (open)

**Found by** the tester of the operator's tools: 205 to 296 s on 120 nodes at 20 commands a second.

**Cause.** The key waits for a census, whose answers ride on hellos and compete with commands for the air.

**Judged on paper.** Without the census, an old register [shuts sound units out](key-changes-before-units-can-follow.md), and a register cannot always know that it is old. A census that goes before commands would delay a "close" at the peak. Neither was built.

**Test,** expected to fail: `OpenBug.ACensusUnderLoadEndsInTimeForAChangeOfKey`.
