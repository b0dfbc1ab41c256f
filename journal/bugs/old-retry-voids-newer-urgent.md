# An old urgent retry voided a newer urgent command

- **Found by:** the fault search.
- **How it showed:** Two consoles stamped both at once, and the newer read `repeat`.
- **Cause:** The log compared the old one by its stamp, and not by when it was given.
- **Fix:** It counts both waits. Where the console is not sure which is the later, the entries must prove it.
- **Test:** `Yielding.*`.
