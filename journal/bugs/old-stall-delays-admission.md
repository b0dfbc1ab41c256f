# One console's old stall delays another's start (open)

**Found by** the tester of the fixes for slow cards. For two minutes after a stall of 7 s at one console, another's first command took 4.7 s in place of 1.7.

**Cause,** by reading: the stalled console stamps its plans ahead too. It is a regression, kept because every stall used to hold up every console.

**Not fixed, and nothing has been tried.**

**Test.** `OpenBug.AnOldStallAtOneConsoleDelaysNoOtherThatStarts`.
