# A gate that was lost at `go-on` confirmed a command that it never got

**Found by** the tester of the record and the tester of the core. A gate did "open" on the side that `go-on` then gave up. The survivors sent it "close", which got the same index. When the gate was switched on, the sender was told "done".

**Cause.** Receipts name an entry by its index alone, and an order to go on uses indexes again. The gate answered the console's request from its old outcomes. Its answer to a census did the same to the table of units.

**Fix.** A flooded sheet names its writer's history, and only nodes of that history take it. A node that enters a new history forgets all sheets, waiting unicast receipts and census reports. Hellos carry no census from one history to another. Unicasts never left their view, and salvage is proved by a hash.

**Rejected.** Dropping notices from a sender that was left behind: the symbols of a long notice are passed on before anyone can read it. Silencing the gate once it has seen the other history: it floods its last sheet at boot, before that.

**Cost.** A flooded sheet is about four bytes longer after an order to go on. Receipts that were on their way then must be asked for again. A lost unit shows as silent in the table until it is emptied.

After a fork by old disks both sides have one history, which took [another fix](receipt-crosses-a-fork.md).

**Tests.** `GivenUpHistory.ALostUnitsReceipts…`, `FloodedReceiptsOfTheNewHistoryCount` and `ReceiptHistory`.
