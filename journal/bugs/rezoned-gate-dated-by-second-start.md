# A rezoned gate that restarted before it heard the mesh missed its zone's "close"

The tester of zones and keys changed the battery of a gate whose relay was off. A restart of the rest of the field did the same.

**Cause.** The zone was dated by the boot that first heard the mesh, and with the latest stamp that this boot could have.

**Fix.** The date is the mesh's time less the node's uptime, which errs early. That also ends the 5 s after a start in which commands were missed.
A zone that an earlier boot left undated counts for every entry past the end that the log had then.

**Cost.** Such a unit also [took what its new zone was told while it was off](moved-gate-guesses-when-it-joined.md). Now it says that it cannot tell.

**Tests.** `ZoneStory.AUnitMissesNothingOfItsNewZone*`.
