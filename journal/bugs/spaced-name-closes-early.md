# A timed "close" comes at once

**Found by** the tester of the page and the tools, with `close North Gate=20 South Gate=30`.

**Cause,** as read. A first name with a space counts only if it is the unit's own, since other words must not delay a "close".

**Open.** No fix has been tried. `ActOpenBug.ATimedCloseWaits…` shows it.
