# A leap that only one disk knew of expired later commands everywhere

**Found by** the tester of the record, with 16 nodes on KISS modems. It came with the second fix of [caught-up-too-soon](caught-up-too-soon.md), and was in no release.

**How it showed.** A console's time leapt out of range, and it was switched off there. When it booted in the field, a command with a year to run read `expired` at all 14 nodes that had never stopped.

**Cause.** Every node to which the console's break was news gave up its trust, and the order restored it only from that moment on.

**Fix.** A node that has seen the order run past the break by its own time keeps its trust: that leap never reached the order. It vouches for those that gave theirs up.
A node that does give it up, or whose clock leaps, keeps its bound for the entries that it had in order before.

A first version asked every node for two moves of the commit point, which an idle mesh can take 100 s to give. A source needs only one, since no disk has its clock.

**Cost.** None on the air.

**Second fix.** If the disk's time is still ahead, the field leaps to it. A node that restarted after that read the earlier commands as `expired`, because a hello told of only one run of time.
After a break, a hello that names a boot now also tells the namer's last earlier run, which that boot keeps and passes on. Such a hello grows by up to 12 bytes, and other hellos after a break by a bit.

**Third fix.** That failed again after a second leap, or if the namer knew of no break. The hello now tells the first run and the last three, at about 7 bytes each.

**Fourth fix.** The tester of the record showed that a leap of 3 s, to a relay that was switched on early, expired every command in flight: no run held their stamps.
A stamp past the end of a run was made after that end, so it is now counted from there. That also covers the runs that a hello leaves out.

**Still open.** A leap counts as time passed, so one of 100 s expires a command with 90 s left. Subtracting a node's own leaps was written, and taken out again: a node whose clock had stood, as in a paused virtual machine, sees just the same, and would call an old command live for good.

**Tests.** `AgeStory.ALeapThatOnlyOneDiskKnewOfExpiresNoLaterCommand`, the `AgeStory.Nor…` after it, `EarlierRun.*` and `TrustedTime.ASmallLeap…`. `TrustedTime.OpenBugALeapAddsNothingToTheTimeSinceAStamp` is expected to fail.
