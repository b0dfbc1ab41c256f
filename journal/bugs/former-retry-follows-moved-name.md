# After an upgrade, a retry by name opened a second gate

- **Found by:** the tester of the operator's tools.
- **How it showed:** The name had moved since the first try, and the retry counted as a new command.
- **Cause:** Former tags hash the ids that the names meant then. The search hashed those of today.
- **Fix:** An entry of that key and those words makes a retry by name `in_doubt`. It has no names, so it cannot prove a repeat.
- **Test:** `EndingsOfFormat3.ARetryWhoseNameHasMovedIsNotSent`, and the two after it.
