# A gate took its position only at some later event

**Found by** the tester of the actuators, and that of the disks. It took a busy mesh, or a gate with only IP links.

**Cause.** Restoring needed 5 s with no backlog, and a radio neighbour.

**Fix.** A later live entry does too, and a link counts as a neighbour.

**Tests.** `Gate.TakesItsPositionInABusyMeshAndOverLinksAlone`.
