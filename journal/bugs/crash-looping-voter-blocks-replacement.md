# A voter in a restart loop kept a dead one seated

**Found by** the tester of the order: 22 views passed in 182 s.

**Cause.** Each view made volunteers draw their turns again, and ended before any came.

**Fix.** A volunteer keeps what is left of its wait through a view that seats nobody new. It takes 33 s.

**Test.** `OrderSeats.AVolunteersTurnComesHoweverQuicklyViewsEnd`.
