# In a fire, the most patient voter held up the order

**Found by** `AFireThatTakesAThirdOfTheFieldOverMinutesDoesNotStopTheOrder` on two new draws: stalls of 11.5 and 10.9 s. Of 32 seeds of the second draw, one passed 10 s, and most took 4 s.

**Cause** (seed 5, traced). The fire cut a console off, and delayed another's clock. The voters ended the view for the second, which then answered, so they dropped nobody and learnt to wait longer. Three voters were dead, so the next end needed five of the other six. The first froze at 134.6 s and the fifth at 137.6.

**Fix.** A voter that knows of two lost voters freezes as soon as another accuses a source that it suspects too. The same run then stalls for 8.2 s.

**Not built.** Counting the lost as frozen would have saved 1.1 s, since the third death was not yet known. Following any accuser, with no voter lost, would let the least patient voter drop slow consoles. Carrying a wait into the next view would charge a live console with the time that the view takes to reach it.

**Cost.** While two voters are lost, a slow console may be dropped sooner. It joins again by itself.
