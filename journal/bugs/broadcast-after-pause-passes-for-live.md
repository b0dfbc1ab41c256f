# A broadcast that waited through a cut passed for live

Found by the tester of the console's fixes: after a cut of two nodes from two, broadcasts a minute old read 1.3 s.

**Cause.** A broadcast counted its wait only if the console had lost its admission. With no majority anywhere, nobody drops it.

**Fix.** It [counts every wait](broadcast-age-omits-waited.md), whatever the reason.

**Cost.** Such a broadcast carries its wait, as one with targets does.

**Test.** `CommandQueue.NoWaitAndNoLeadMakesABroadcastYounger`.
