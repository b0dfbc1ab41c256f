# With 64 consoles, an overload stopped the order for minutes

**Found by** the tester of the limits: 64 consoles on an even field of 81 nodes were each given 20 commands of 1,000 bytes. With no fault, the order stood for 56 to 149 s at a time, and 14 of 15 urgent "closes" expired.

**Cause.** Each console took the air for free, so about 900 fragments were stamped in 5 s. Every node then lagged its neighbours, and all took each other's idle slots. Eight consoles in range also counted as a post, however far apart they stood, so most nodes reserved the same few slots.

**Still open.** [Turns](../turns.md) has a cure that ends this case, its figures, and why it was taken out again.

**Test.** `OpenBug.TheOrderGoesOnWhenAllOfTheMostConsolesGetLongQueuesAtOnce`, which is expected to fail.
