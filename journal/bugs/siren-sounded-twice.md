# A siren sounded twice

**Found by** the tester of the actuators, and those of the disks and the clients' leads. It took a swap, a damaged file or a `go-on`.

**Cause.** Only the cursor recorded that it had sounded.

**Fix.** Each outcome is recorded. Where the record is gone, a due event may have happened.

**Tests.** `Event.HappensOnce*`, `ActModel.*`.
