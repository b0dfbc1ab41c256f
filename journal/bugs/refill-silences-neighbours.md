# One refilling node silenced some of its neighbours for its whole refill

**Found by** the tester of the core, on twelve processes. While a swapped relay refilled, the receipts of one to three units waited for the refill's end, in 8 meshes of 8.
After a power cut the order stood as long, with all nine voters sound: 56 s for 3,500 entries, and so hours for a real log.

**Causes.** There were two, and the second would have shown once the first was mended.

1. A [booking](../../docs/maintainers/repair.md#booking) took 18 of every 24 slots, and the cycle has 32. Both are multiples of 8, so a quarter of the cycle's places never fell among the six that were left. A comment said that the two drift. A node that owned only such places could send nothing but frames in borrowed slots.
2. The scheduler counted a booked slot as a loss for each sender that wanted it. By the next free slot all were overdue, and a tie goes to live traffic. So a node with one slot and urgent live traffic sent no notice and no hello in it: 59, 1 and 0 of 60 slots, against 30, 20 and 10 with no booking.

**Fix.** The period is 25, with seven slots left. An owned slot moves seven places with each cycle, so it is free at least once in four, or 1.1 s. Two static assertions hold the numbers to that.
The free slots follow from mesh time alone, so it holds for any number of bookings, and for consoles. A slot that is also pooled or lent comes round less often, but those turns are powers of two, so it does come.
Booked slots no longer count as losses.

**Cost.** A host has 64% of the slots instead of 67%. In a yard of twelve, 2,600 entries took 44.5 s instead of 44.1, as the mean of six seeds.

**The same mistake elsewhere** was looked for by reading, and not found:

| reservation | why every owner keeps a share |
| --- | --- |
| meetings | every 97th slot, which is prime |
| claims | a fixed set, apart from the reserved slots; a claimant's own slot is drawn anew in each cycle, and bookings do not touch it |
| a post's pool, and lent slots | alternate by one cycle and by two, so all four cases occur |
| flashes | five places a slot, so seven free slots in a row cover the cycle |
| collections | start on multiples of 8, which now drift against the period too. A booking clears their unicasts, and floods take over |
| yielding to another mesh | blocks drawn at random |
| errands | go by time, and reserve no slot |

## What is left

A host's neighbours that cannot hear its client know nothing of the booking, and lose most frames to the host's. That is loss and not silence, but repeats back off.
On a ribbon of 24 with a refill at each end, all receipts for one command came within 10 s in 21 seeds of 24, and in 17, 20 and 39 s in the others, each well before the refill's end. With no refill they take 4 to 10 s.
The ribbon's story first demanded all receipts in 25 s. One seed of twelve took 42 s with the fix, though the late node was sending. So that story listens to the air, and its first form is `OpenBug.EveryNodeOfARibbonAnswersWhileAConsoleAndARelayRefill`, on one of the three seeds in 24 that now show it. No cure for this tail was tried.

**Tests.** `Booking.LeavesEveryOwnerItsSlotAtLeastOnceInFourCycles`, `Scheduler.TheSlotsThatABookingLeavesAreSharedLikeAnyOthers`, and `BookingStory`.
Without the fix its three stories fail on 10, 5 and 5 seeds of 12, and with it on none. The fault search still has no check for a silenced node.
