# Eighteen consoles at one post stalled the order

**Found by** the tester of the order: stalls of 20 to 30 s, and a tenth of the commands expired.

**Cause.** Once consoles and voters passed 26, no slot was reserved at all.

**Fix.** There are 21 reserved slots. A member past the 21st shares one with an earlier member, and if both are there they take turns.

Longest stall in three simulated runs of 90 s, at ten commands a second:

| rule | 20 at a post | 26 | 32 | 32, at 20 a second: commands waiting at the end |
| --- | --- | --- | --- | --- |
| the first 26 get a slot, and the rest none | 1.9 s | 2.1 s | 42 s | 1,500 |
| 26 slots, shared | 2.2 s | 1.8 s | 3.6 s | 76 to 297 |
| **21 slots, shared** | 2.7 s | 4.0 s | 2.6 s | 39 to 48 |

**Cost.** From 13 consoles on, a console and a voter at one post may each get half a slot.

**Tests.** `CrowdStory.ThirtyTwoConsolesInOneYardFitTheirHellosAndGetTheirCommandsOut`, `ReservedSlots.InTheLargestMembershipAllTakeTurnsAndLeaveSlotsToTheRelays`.
