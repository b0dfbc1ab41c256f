# Calling one plan off silenced another plan's sirens

**Found by** the tester of a crew's jobs. West's step read `no report`, and failed as too old when east was called off.

**Cause.** A "sound" waited behind the running one, and `act` knew only the last sound.

**Fix.** `act` saves its sounds. Another joins the running one, and the horn stops only when none is left.

**Test.** `Siren.SoundsUntilTheLastOfItsPlansIsCalledOff`, and `CrewsModel`.
