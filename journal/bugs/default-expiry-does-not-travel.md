# A late command with the default expiry is not marked `expired` (open)

**Found by** the developers. A command that names no expiry, and reaches a unit ten minutes late, has only its age and `catch_up` to show for it.

**Cause.** By design. The last release promises that the default of 30 s ends with the stamp, and tells readers to do nothing on `expired`.

**No fix keeps its programs working.** A node cannot tell "open" from "close", so it would have to mark both. That was tried on nine real processes, with the last release's `gate.py`, and an expiry of 30 s standing for a default that travels.
Two gates were off for 43 s, and each was sent "close". The one with the default closed. The other reported `failed`, "too old", and stayed open.
After a power cut to the whole field, every earlier command would read so. A second mark that old programs ignore would tell no more than `age_s`, by which the example gate already refuses a late "open".

**Test.** `OpenBug.ACommandThatArrivesLongAfterTheDefaultExpiryIsMarkedExpired`.
