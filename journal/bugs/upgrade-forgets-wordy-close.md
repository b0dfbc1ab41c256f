# After an upgrade, "close gate 7" was no longer a position

**Found by** the tester of the operator's tools. A new gate did not close, and lists fell back to the "open" before it.

**Cause.** Release 4.0.0 read old entries by its own grammar, in which further words are a fault.

**Fix.** A safe action is read as loosely as it was written. An unsafe one stays unreadable.

**Test.** `Close.InAnEarlierReleasesWordsIsCarriedOut`.
