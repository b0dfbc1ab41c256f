# The key of a given-up revocation spread without its order

**Found by** the tester of the fixes to histories. After `go-on`, one lost relay returned, and the survivors changed to its key with no order in their log. The revoked console was the only one on, so nobody logged the order again, and it said only `cut_off`. Revoked voters were shut out while they still had their seats.

**Cause.** An order names its history, and a key answer did not.

**Fix.** The answer names its sender and view. A key from an earlier history is only borrowed, for one frame that asks its holder for its notices. The orders and pages are handed on to the consoles, and the key then changes as after any revocation.

**Rejected.** Refusing the key leaves the thief in, and an emptied unit that has taken it from a lost one would be deaf for good. Only listening under it cannot work: the lost unit lacks the time, so its frames pass for replays.

**Two wrong turns.** Nodes that had the pages switched at the lost unit's next frame, and then at another borrower's. So a frame moves the key only if it is of the node's own history, and its label shows that key.

**Cost.** A key answer is 3 to 10 bytes longer.

**What stays.** A view with no source can log nothing, and takes the key at once: stranded relays would otherwise never hear that the mesh is split. The order then waits for the next console. This is also how it ends when the revoked console is the only one on, after it has logged its own order.

**Tests.** `GivenUpKey.*` and `GivenUpKeyOfVoters.*`.
