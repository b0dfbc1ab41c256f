# The key of an expired "open" of 2.0.0 swallowed a "close"

- **Found by:** the tester of the endings.
- **How it showed:** After the upgrade, a "close" by name with that key was `in_doubt` and never sent.
- **Cause:** A name may have moved, so the key alone counted as a match.
- **Fix:** With `first_try`, only the whole digest counts. Without it the bug is open: the digest mixes words and ids in 16 bits, so some id fits most words.
- **Test:** `EndingsOfFormat3.OtherWordsUnderAnEndedKeyAreANewCommand`.
