# A broadcast that waited through a cut passed for live

Found by the tester of the console's fixes: after a cut of two nodes from two, broadcasts a minute old read 1.3 s.

**Cause.** A broadcast counted its wait only if the console had lost its admission. With no majority anywhere, nobody drops it.

**Fix.** It also counts it if the queue stamped nothing for 5 s while it waited, whatever the reason. A shorter stop counts as an ordinary wait.

**Cost.** Such a broadcast carries its wait, as one with targets does.

**Test.** `CommandQueue.ABroadcastCountsItsWaitIfTheQueueStoodButNotIfItMoved`.
