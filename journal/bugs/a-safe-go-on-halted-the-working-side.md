# A `go-on` that was called safe halted the side that worked

**Found by** the tester of the order. Six paused units stood beside four that had gone on. A waiver at the six was called safe, revived the old history, and halted the four.

**Cause.** Only the unit at the border knew of the working history, and the tool never asked.

**Fix.** A paused unit tells its side of each working history, and all raise an alarm. `go-on` refuses while its node knows one, unless `--abandon-mesh` names it. It calls no waiver safe once the register has signed a history, or the node has met one.

**Tests.** `PausedMiddle.EveryUnitOfItKnows…` and `test_a_paused_node_beside_a_working_history…`.
