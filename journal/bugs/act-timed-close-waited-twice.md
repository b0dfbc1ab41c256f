# A timed "close" waited twice

**Found by** the tester of `act`'s rewrite and the tools' fixes. Power failed during the move, and the gate then waited the whole delay again.

**Cause.** `act` forgot the time whenever its node did.

**Fix.** Its file notes that the command is due, and a running `act` counts on from the last time that it knew. A look that fails halfway no longer counts its time twice.

**Test.** `Gate.ACloseThatWasDueStaysSoThoughAPowerCutHidesTheTime` and the next two.
