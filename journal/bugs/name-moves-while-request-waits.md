# A command by name applied at the unit that had just lost the name

**Found by** the audit, once, at a console that had just restarted.

**Cause,** as read from that record. The API looks names up when a request comes, and submits it a turn later, or 50 ms later after a stall. A rename was delivered in between. The entry then had the old target and the new roster's number, so no node could tell.

**Fix.** The command keeps the number of the roster in which its names were looked up, and so reads `overridden`.

**Test.** `LookedUpName.IsStale*` covers the core's part. The race itself has not been shown again.
