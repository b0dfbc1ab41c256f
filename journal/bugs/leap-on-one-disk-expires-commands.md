# A leap that only one disk knew of expired later commands everywhere

**Found by** the tester of the record, with 16 nodes on KISS modems. It came with the second fix of [caught-up-too-soon](caught-up-too-soon.md), and was in no release.

**How it showed.** A console's time leapt out of range, and it was switched off there. When it booted in the field, a command with a year to run read `expired` at all 14 nodes that had never stopped.

**Cause.** Every node to which the console's break was news gave up its trust, and the order restored it only from that moment on.

**Fix.** A node that has seen the order run past the break by its own time keeps its trust: that leap never reached the order. It vouches for those that gave theirs up.
A node that does give it up, or whose clock leaps, keeps its bound for the entries that it had in order before.

A first version asked every node for two moves of the commit point, which an idle mesh can take 100 s to give. A source needs only one, since no disk has its clock.

**Cost.** None on the air.

**Still open.** If the disk's time is still ahead, the field leaps to it. A node that restarts after that reads the earlier commands as `expired`, because a hello tells of only one run of time. A second run in hellos was not tried.

**Tests.** `AgeStory.ALeapThatOnlyOneDiskKnewOfExpiresNoLaterCommand` and the two `AgeStory.NorDoesA…`. `AgeStory.OpenBugNorAtANodeThatRestartsAfterThatLeap` is expected to fail.
