# An older urgent "open" undid a confirmed "close" after a power cut

**Found by** the tester of the clients' record. A cut-off console held the "open". Another console's "close" came 15 s later. After a power cut the "open" stood, and nobody was told.

**Cause.** Only a command's start was saved. After a restart its span ended at the new boot, and an urgent command wins a doubt.

**Fix.** The span on the order's clock is saved as the command is taken, and a later boot uses what the ledger of clocks bears out.

**Cost.** About 20 bytes in the record of each command with a topic, and nothing on the air.

**Tests.** `SavedSpan.ACutOffConsolesUrgentOpen…`.
