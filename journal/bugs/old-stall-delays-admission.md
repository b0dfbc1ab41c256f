# One console's old stall delayed another's start

**Found by** the tester of the fixes for slow cards. For two minutes after a stall of 7 s at one console, another's first command took 4.7 s in place of 1.7.

**Cause.** The first source plans each admission, and one that [allows for a stall](slow-card-stalls-others.md) stamps its plan as far ahead as its commands. The newcomer so waited for the second source's turn, 3 s later.

**Fix.** While a console asks to join, the first two sources plan at the same time, and the earlier plan counts. That also covers an evenly slow card. On ten seeds the first command takes 3.3 s after a stall, and 3.2 s with none.

**Rejected,** on paper: stamping the plan without the allowance. It would still have to follow that console's commands, which are stamped ahead.

**Cost.** One more short message for each planned admission. If the first two sources both have slow cards, the newcomer waits 3 s more.

**Test.** `SlowCardStory.AnOldStallAtOneConsoleDelaysNoOtherThatStarts`. It compared one seed's waits, but those vary from 2.1 to 4.0 s with no stall, and seed 1 differed by 1.1 s after the fix.
It now holds the mean of eight seeds to the same limit of 1 s. Without the fix that is 2.3 s.
