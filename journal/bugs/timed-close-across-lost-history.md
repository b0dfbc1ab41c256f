# A timed "close" is misjudged across a lost history

**Found by** the tester of `act`'s fixes. One stayed called off by a given-up "open". One ran after a start at the present had skipped the "open" that called it off, which is the price of [another fix](late-start-drops-timed-close.md). An inherited one never came due.

**Cause,** as read. `act` keeps no record of what called a command off, and a successor knows no age of what it inherits.

**Open.** No fix has been tried. `ActOpenBug.AGivenUpOpen…` and `ActOpenBug.ATimedCloseDoesNotOutlive…` show the first two.
