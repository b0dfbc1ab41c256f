# One truck halted the mesh by retiring its voters

**Found by** the tester of the histories' fixes. A cut-off truck went on, retired five silent voters, and changed the key. At the meeting the whole mesh halted.

**Cause.** The ruling on the other side's voters counted retired units like stolen ones, so that order weighed nothing.

**Fix.** A retirement no longer counts against a voter. A revocation or a replacement still does, so stolen voters must be revoked, and not just retired.

**Tests.** `Meeting.ATruckThatRetiredMostVotersHaltsAndTheMeshGoesOn`.
