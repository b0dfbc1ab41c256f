# A console or voter that returned long after a leap voided all ages

**Found by** reading, as a lead. A story then showed it: a console was cut off while the mesh's time leapt, and its return eleven minutes later made the ages of all commands since unknown, everywhere.

**Cause.** Its own clock leapt on its return, and it still took itself for a member, so it told of a break at the present.

**Fix.** A member tells no break past two minutes after its commit point, since its order can have stamped nothing later. Hellos carry a break however old it is.

**Test.** `AgeStory.AConsoleThatMissedALeapVoidsNoLaterAgeWhenItReturns`.
