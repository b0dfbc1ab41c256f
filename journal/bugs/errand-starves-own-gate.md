# A gate delivered nothing while a neighbour refilled through it

Found by the tester of the order's and the store's fixes, and caused by errands. A gate that had started at the present missed ten commands, and caught up only after two minutes, when the relay behind it had the whole history.
An errand and its handover hid the node's own gap, and each errand led straight to the next.

A node's own gap now comes first whenever it is nearer to the present than what the node fetches or carries for others. The neighbour's refill waits meanwhile. Without errands nothing changes.

Test: `ErrandsTest.ALateStartersOwnGapComesBeforeANeighboursHistory`.
