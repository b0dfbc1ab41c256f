# A relay that had missed a leap made an expired command read as live

**Found by** the developers, in a story, and then shown on 16 real processes: 267 s after a command with an expiry of 230 s, every node read it as live.
The relay was cut off while mesh time leapt, kept its time through a later power cut, and returned once the field had resumed.

**Cause.** The field leapt to the relay's time and took its word that this had never stood. But the command was stamped by a time that had been two minutes ahead of it.
A boot would have warned the relay of the break on its disk. A node with trust does not, and the relay took the new break for the only one.

**Fix.** A node whose run began after a known break gives up its trust when it leaps. It then warns the relay just as a boot does, and takes time only from a node that knows the break. The order restores trust.

**Cost.** After a leap, a power cut and another leap, the field has no trusted time until its order next moves. Commands from before that power cut stay `expired`. Nothing changes on the air.

**Still open,** if the first leap came as the field booted, since no node then knows of a break. Giving up trust at every leap was weighed, and would not do: the relays would have no break to warn of, and would take the old run back at once.

**Tests.** `RestartStory.ARelayThatMissedALeapHidesNoLaterPowerCutWhenItReturns`. `RestartStory.OpenBugNorIfThatLeapCameAsTheFieldBooted` is expected to fail.
