# A swapped gate obeys an "open" that was refused

**Found by** the tester of the clients' record. Two consoles then gave different receipts.

**Cause,** as read. Only the old unit's card has the refusal.

**Open.** No fix has been tried. `ActOpenBug.AnOpenThatWasRefused…` shows it.
