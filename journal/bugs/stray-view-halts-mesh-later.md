# A unit from the dead voters' side halted the mesh one view later

**Found by** the tester of the order, who played on [the earlier story](later-view-after-go-on-halts-mesh.md) until the mesh was only one view behind the stray unit.

**Cause.** That fix compared the logs' lengths only for a checkpoint two or more views on. The next view was still judged by its count of messages, pulses included.

**Fix.** No checkpoint of any later view is taken if its log is shorter. It costs nothing.

**Test:** `OrderHistories.AShorterLogIsNotAdoptedOnceTheMeshIsOnlyOneViewBehindIt`.
