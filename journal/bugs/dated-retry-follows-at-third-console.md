# A dated retry follows the urgent command at a third console

**Found by** the tester of the fixes to urgent commands. The urgent command was long, or the retry was a "sound".

**Cause,** as read. A long first try tells no date, and the log knows no kinds.

**Open.** Heeding every date lost a "close"; see [the design](../order-in-doubt.md). `KeyDate.OpenBug*` are expected to fail.
