# A console that had signed off took a seat

**Found by** the tester of the order. Two trucks were told that they could be switched off, then became voters, and stopped the order when they went.

**Cause.** `Volunteer` knew nothing of sign-offs.

**Fix.** Such a console makes no offer, and its sign-off lasts while an earlier offer may still be heeded.

**Test.** `SeatStory.AConsoleThatMayBeSwitchedOffTakesNoSeat`.
