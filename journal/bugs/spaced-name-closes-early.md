# A timed "close" comes at once

**Found by** the tester of the page and the tools, with `close North Gate=20 South Gate=30`.

**Cause.** A first name with a space counts only if it is the unit's own, since other words must not delay a "close".

**Fix.** Any words pass for a name unless they have punctuation, as a sentence does. A relay does not know the other units' names, so a first name with a comma still needs an id, or JSON.

**Test.** `Gate.ATimedCloseWaitsHoweverAnothersNameIsSpelled…`.
