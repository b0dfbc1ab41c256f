# A broadcast's age left out its wait

**Found by** the tester who followed up earlier leads: with `waited_s=120` it read as 1.2 s old.

**Cause.** Only commands with targets carried their wait, to save four bytes.

**Fix.** A broadcast carries it too if its client states one, the console was frozen, or it waited through an admission.

**Cost.** Four bytes on such a broadcast. One that outlives a restart has no age.

**Test.** `CommandQueue.ABroadcastTellsOfAWaitThatWasNotOrdinary`.
