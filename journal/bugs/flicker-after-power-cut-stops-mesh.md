# Power that flickered stopped the mesh

**Found by** the tester of earlier leads: the old proposal was decided after the console's longer log had reached every node, so none could apply it.

**Cause, fix and test:** as in [the lost command](flicker-after-power-cut-loses-accepted.md).
