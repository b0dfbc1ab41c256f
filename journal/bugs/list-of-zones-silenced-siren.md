# "close" to two zones called a siren off

**Found by** the tester of the actuators. Its sequence failed as "called off".

**Cause.** A list of zones read as a list of units, so the command counted as the siren's own.

**Fix.** The entry now says which targets a zone brought in. No command of no topic calls an event off.

**Tests.** `TwoTopics.ACommandToAListOfZones*`, `Event.IsNotCalledOff*`.
