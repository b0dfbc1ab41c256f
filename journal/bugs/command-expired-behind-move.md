# A "close" that came in time expired behind a move

**Found by** the tester of the clients' leads, and that of the actuators. It failed as "too old", as did a sequence. "stop" waited for the horn to end.

**Cause.** `act` read nothing during a move.

**Fix.** It reads on, and saves that a command came in time. The safe action ends an event.

**Tests.** `Gate.ACloseDoesNotExpireBehindAMove`, `Event.IsEndedByTheSafeAction`, `Event.DoesNotExpireBehindAnother`.
