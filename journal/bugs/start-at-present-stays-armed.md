# An order to start at the present stayed armed

Found by the tester of the operator's tools. A relay that lacked nothing was given the order in an idle mesh. After its next outage it skipped 202 accepted commands.

Only a new entry or a checkpoint spent the order. Now catching up spends it too, as do neighbours with the same log once one has vouched for the time, which covers a mesh with no console on.
A blank neighbour does not, or two replacements would disarm each other. The API also answered before the order was saved, and now waits, or says `disk_failing`.

Tests: `DiskStory.AnOrderToStartAtThePresentDoesNotOutlastCatchingUp` and `DiskStory.OnlyANeighbourThatHasBeenInTheMeshSpendsAnOrderToStartAtThePresent`.
