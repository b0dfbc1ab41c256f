# Start times were misjudged in four ways

**Found by** the tester of the actuators, and the project's own record. A timed "close" came ten minutes early after a power cut. A start time kept a position from being restored. A renamed siren lost its turn. A timed "open" outran a "close" of its last 5 s.

**Cause.** An unknown time counted as due, restoring was a path of its own, the present name was used, and evidence could precede the start.

**Fix.** An unknown start waits for the lower bound on age, one function decides, entries carry `own_name`, and the order must pass the start. That makes a timed "open" 0.5 to 2.0 s late in place of 0.1 s (six each, five idle nodes).

**Tests.** `Gate.ACloseOfUnknownTime*`, `ActModel.*`, `Event.KeepsItsTurn*`, `Gate.AnOpenAtASetTimeAsks*`.
