# An entry that once failed to read was never read again

A lead from the tester of the core, who could not show it on real processes. A failed read made the entry a saved gap, which only a neighbour could fill. At the last copy it was lost, though the disk still had it.

The store now tries each read twice, and each start reads the gaps in the delivered prefix again, and closes those that chain from end to end.
A running node tries once more when it has saved the gap, and no oftener, since a bad sector can hold the radio's thread for seconds.

Test: `LogRefill.ARestartTakesBackEntriesThatTheDiskGivesAgain`.
