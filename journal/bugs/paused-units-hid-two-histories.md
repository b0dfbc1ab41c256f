# Two histories both accepted commands where paused or halted units joined them

**Found by** the tester of the order, and for halted units by the fault search. Both ends of a field had gone on, and the middle could follow neither. Nobody had an alarm.

**Cause.** Only a unit of a working history answered calls.

**Fix.** A unit whose order does not work passes on news of those that do, within its side and across to others. Such hearsay can halt a unit, and is never followed. Five minutes beside a working rival raise an alarm.

**Cost.** Paused and halted units at a border now answer calls, and flood a notice about every 40 s.

**Tests.** `PausedMiddle.OfTwoHistories…`, `HistoryStory.ATruckThatWentOnHaltsBehindAHaltedUnit` and `TwoHistories.ARivalThatDoesNotGiveWay…`.
