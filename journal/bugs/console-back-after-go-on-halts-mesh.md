# A unit that returned after go-on halted the mesh

**Found by** the tester of the operator's tools: a console had a command that the operator had given up, and all its neighbours halted. The tester of the core then showed worse. A relay with a later view and a longer log drew the whole mesh into the dead view, for good.

**Cause.** Nothing told the history that the operator had chosen from the one given up. Nodes followed the higher view number, and halted for any other log.

**Fix.** A view that is proposed under an order to go on skips 100,000 numbers. Every rule that follows the later view now picks the chosen side, and frames of the two never mix. A node neither halts for, nor refills from, one so far behind.
Views record the log's length at the skip. A returning unit with more keeps its log, and raises an alarm. The length alone [proved too little](go-on-length-counts-pending-commands.md).

**Rejected.** Saving the signed order at every node: each frame would have to name it too. The skip alone: a mistaken order at one console would then draw in, and halt, a whole running mesh. The recorded length prevented that only if the mesh had accepted more commands than that console had pending.
View 0 does not skip, since any wiped node is in it.

**Cost.** Full labels are up to four bytes longer after an order to go on. A unit whose log went further relays no commands until it is emptied. One that has only seen more pulses waits, with the alarm, until the mesh has as many messages.

**Tests.** `test_a_unit_whose_log_went_further…` on real processes, and `OrderHistories`. The given-up command is still lost: see [the forks that remain](forks-that-remain.md).
