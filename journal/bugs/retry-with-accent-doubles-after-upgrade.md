# After the upgrade, a retry on a new disk doubled a command to "Écluse"

Found by the tester of the console's fixes: the unit got both "open" commands again, after the "close".

**Cause.** The tag in the log hashed the zone and subject as disk format 2 spelled them. The retry's hashed them as they are folded today.

**Fix.** A submission keeps the former spelling of what was typed, if that differs, and is looked for under that tag too. Its record saves the spelling, since a restart may come before the search ends.

**Cost.** Those bytes on the console's disk. Nothing changes on the air.

**Test.** `RetrySpelling.ATagThatHashedTheFormerSpellingHoldsBeforeAndAfterARestart`.
