# An urgent command to another zone overrode a zone's "close"

**Found by** the audit, in about one run in four on a loaded machine.

**Cause.** Relays lack the others' founding zones. So once a record had labelled any member of the older command's zone, all nodes assumed that it had been in the urgent command's zone before.

**Fix.** Each amendment states its unit's founding zones, at 2 bytes a zone. Giving relays the whole founding roster was the other way. But running meshes would have needed new bundles, and a node with an old bundle would have judged otherwise than its neighbour. Earlier records state nothing, so earlier entries keep their verdicts.

The assumption remains for a unit that only its enrolment has labelled.

**Tests.** `ZoneStory.ButAChangeOfUnits*`, `PassedCommandStory.ItAppliesThoughItsZone*`.
