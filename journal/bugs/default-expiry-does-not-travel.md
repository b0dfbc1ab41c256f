# A late command with the default expiry is not marked `expired` (no fault)

**Found by** the developers. A command that names no expiry, and reaches a unit ten minutes late, has only its age and `catch_up` to show for it.

**Cause.** By design. The last release promises that the default of 30 s ends with the stamp, and tells readers to do nothing on `expired`.

**No fix keeps its programs working.** A node cannot tell "open" from "close", so it would have to mark both. That was tried on nine real processes, with the last release's `gate.py`, and an expiry of 30 s standing for a default that travels.
Two gates were off for 43 s, and each was sent "close". The one with the default closed. The other reported `failed`, "too old", and stayed open.
After a power cut to the whole field, every earlier command would read so. A second mark that old programs ignore would tell no more than `age_s`, by which the example gate already refuses a late "open".

**Why the behaviour is right.** The default bounds the wait in the console's queue, which is all that the sender was told of it. A sender that names no time has not said that a late "close" is worse than none, and only it can know.
A default for "open" alone would need the node to read payloads. No reader is misled: it is told the age and `catch_up`, and `expired` means what the manual has always said. The one wrong sentence, that units "refuse" a late command, has been corrected.

**Test.** The expected failure demanded the opposite of that released promise, and of the audit's rule that an entry never carries the default. `ExpiryStory.ALateCommandShowsItsAge…` replaces it, with the same cut.
