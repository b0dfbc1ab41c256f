# An "open" that an urgent "close" had countermanded went out after a cut

**Found by** the tester of the clients. A console that was cut off stamped "open", and then took an urgent "close", which expired in the cut. Back in reach, it sent the "open".

**Cause.** An urgent command overtakes only what is not stamped. When stamps proved void, only the urgent commands that still waited looked again.

**Fix.** A stamped command notes the urgent ones that would have overtaken it, and they do so if it is queued again. If the console has forgotten one by then, the command is cancelled for all its targets. There is no other cost.

**Test.** `Zone.AnUrgentOneThatExpiresInACutStillOvertakesWhatWasStampedInVain`.
