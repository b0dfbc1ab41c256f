# An event that came late had another unit's name

**Found by** the tester of the tools. Two names were exchanged while a console was off.

**Cause.** Each console took the name as of when it heard the event itself.

**Fix.** A bulletin gives the index at which the first console heard it, and the list and the logbook take the name from there. That costs up to 6 bytes for each index.

**Test.** `EventStory.AConsoleThatHearsItLateGivesItTheSamePlaceInTheLog`.
