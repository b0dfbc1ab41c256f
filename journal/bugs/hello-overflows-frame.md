# A hello outgrew its frame, and the node ended

**Found by** the tester of the order. With 32 consoles in one yard, nodes ended with the failed check "a frame fits the radio".

**Cause.** The hello left a guessed 70 bytes for all that follows the links. The ways alone take 84 with 32 consoles.

**Fix.** The rest is measured first, and the links get what is left. If the rider and the ways leave no room at all, the ways wait for the next hello.
Sealing no longer aborts: a node drops a frame that is too long, and the simulator fails on one.

**Elsewhere.** A frame of receipts is now filled by measure too. Data frames already were. A NACK, a flash, an ask and a hop are under 100 bytes with any membership.

**Test.** `CrowdStory.ThirtyTwoConsolesInOneYardFitTheirHellosAndGetTheirCommandsOut`.
