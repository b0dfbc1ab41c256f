# A timed "close" is misjudged across a lost history

**Found by** the tester of `act`'s fixes. One stayed called off by a given-up "open". One ran after a start at the present had skipped the "open" that called it off, which is the price of [another fix](late-start-drops-timed-close.md). An inherited one never came due.

**Cause.** `act` keeps no record of what called a command off, and a successor knows no age of what it inherits.

**Fix.**

- The file lists what failed only for a later command, and a safe one comes back if the log loses that.
- A node that starts at the present [learns whether it skipped a command to its unit](../own-commands.md). Only then does `act` drop the "close", and it raises an event.
- In a successor `act` keeps the proof that it has seen, and the time that it has waited. An inherited entry is at least as old as the data folder.

**Test.** `LostHistory.*`, `Successor.KeepsATimedClose…` and `OwnCommandsStory.OneThatStarts…`.
