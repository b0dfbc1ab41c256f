# An errand was not heard by a relay that was refilling

**Found by** `AGateDoesNotWaitForNewRelaysToFetchTheHistory`, seed 1: 100 s.

**Cause.** The second relay asked the first for the gate's ten entries every 2 to 3 s. The first had booked the air for its own refill, and took up no errand in 30 s. The second then gave up, and rested for a minute.

**Fix.** On a brief errand a node asks about every half second. That seed takes 16.5 s. The median of the eight fell from 28.8 to 23.3 s, and the worst from 100 to 34.

**Left.** The median is near its limit of 25 s, and was 29 and 16 on two earlier draws.
