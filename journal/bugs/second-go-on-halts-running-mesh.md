# Two orders to go on at a cut-off part halt the running mesh

Found by the last tester of the record. A console and three relays were cut off and got a mistaken `go-on`, and later a second. At the heal the running mesh jumped to their view, and stayed halted or refilling. Emptying the cut-off units mended nothing. With one order it runs on.

The second order's record replaces the first's, so the running mesh's shorter log passes for a part of the ended view's.

**Fix.** Views record the last eight orders, each with the history that it ended. A node is judged by the order that ended its own history. In the ended view itself, each of its sources' last commands must be one that the order kept, so no shorter log is taken on trust.
The leap now depends on the decision's hash, so orders at two sides of a cut give different numbers. Two orders seconds apart in one connected field, which a lead suspected, made one history at every gap tried.

**Rejected.** Demanding equal tips before an earlier leap: a sound unit that was off through two orders would have to be emptied.

**Cost.** About 30 bytes for each order, and 4 for each console, in a whole checkpoint. Full labels are up to two bytes longer still after an order. A unit that missed over eight must be emptied. Rival orders may lead to numbers within 50,000 of each other; the nodes where those sides meet then halt, as at any fork.

**Later.** That hit 1 pair in 172. The leap's spread is now 16 times as wide, which makes it about 1 in 2,700, costs another byte in full labels, and leaves numbers for about 200 orders. It cannot be none: two sides that hear nothing of each other choose among 86,000 such ranges. A range for each node id was rejected, since one stand-in could then make the very same number twice.

**Tests.** `OrderHistories.ASecondOrderToGoOnKeepsOutWhatTheFirstDid`, `Histories.*`, `GoOnStory.OrdersAtBothSidesOfACut…` and `TwoStandIns`.

The same tester saw `in_doubt` last for good at a console that started at the present. That is the true answer, since it cannot search what it skipped, and the manual now says so.
