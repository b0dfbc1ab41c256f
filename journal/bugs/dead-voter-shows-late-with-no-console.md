# With no console admitted, a dead voter shows late

**Open.** Found by the developer of the seats. It took up to 139 s in a mesh of five, and now takes 75 s, where the manual says a minute. The test is `OpenBug.ADeadVoterShowsInAMinuteWhileNoConsoleIsAdmitted`.

**Cause.** With no pulse, a voter's word rides on hellos. It was called after 100 s of silence, and 30 s later still if an earlier call had named it.

**Fix so far.** That second wait is gone, and the first is 70 s. `SeatStory.DeadVotersShowIn80SecondsWheneverTheyDie` shows it. Less patience calls live voters, and breaks the idle bound of 0.1:

| patience | longest to show | frames a node a second, on 100 nodes |
| --- | --- | --- |
| 100 s | 109 s | 0.085 |
| 70 s | 75 s | 0.085 |
| 60 s | 70 s | 0.095 |
| 50 s | at most 60 s | 0.194 |
| 50 s from the time in the voter's word | at most 60 s | 0.173 |
