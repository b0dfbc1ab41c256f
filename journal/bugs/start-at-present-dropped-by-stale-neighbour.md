# A neighbour as far behind spent an order to start at the present

Found by the tester of the store's fixes, and caused by [one of them](start-at-present-stays-armed.md). Two relays were switched on together out of the mesh's reach, and the equal log of one spent the other's order.

Equal logs now count only once a neighbour has vouched for the time, which takes one that has been in the mesh since it started.

Test: `DiskStory.OnlyANeighbourThatHasBeenInTheMeshSpendsAnOrderToStartAtThePresent`.
