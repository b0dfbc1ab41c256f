# A swapped gate obeys an "open" that was refused

**Found by** the tester of the clients' record. Two consoles then gave different receipts.

**Cause.** Only the old unit's card has the refusal.

**Fix.** A new node [saves the failures](../own-commands.md) that the mesh remembers of its id, and `act` restores no such position.

**Test.** `SwappedGate.AnOpenThatWasRefused…` and `OwnCommandsStory.ASwappedUnit…`.
