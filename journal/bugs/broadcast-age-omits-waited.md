# A broadcast's age left out its wait

**Found by** the tester who followed up earlier leads: with `waited_s=120` it read as 1.2 s old.

**Cause.** Only commands with targets carried their wait, to save four bytes.

**Fix.** The first two listed the waits that a broadcast must carry, and still left out any wait in a queue that kept moving. Now it carries every wait but one that the age's allowance for the stamp's lead covers.

**Cost.** Up to five bytes on a broadcast that has waited about 0.8 s, so one of 149 to 153 bytes then has no room for a signature. One that outlives a restart has no age.

**Tests.** `CommandQueue.ABroadcastTellsOfAWaitThatWasNotOrdinary` and `CommandQueue.NoWaitAndNoLeadMakesABroadcastYounger`.
