# A safe event happens twice

**Found by** the tester of `act`'s fixes, by killing `act --once --safe sound` in mid-sound.

**Cause,** as read. Only unsafe events are recorded as begun.

**Open.** No fix has been tried. `ActOpenBug.ASafeEventHappensOnce…` shows it.
