# A relay that reboots and dies leaves a cut-off gate without ages for good

Found by the checker of the record. Open, and a regression since 7038395.

There was no power cut and no leap. A gate's links faded for 16 s. A relay rebooted, was heard by the gate alone for 3 s, and died before it had the time. Then the link through another relay came back.
The gate told of a false `last_leap`, and the entries of the gap never got an age. A fresh "open" failed as "too old" in 5 tries of 6, and in none of 3 without the reboot or on 7038395. It fails safe.

**Suspected cause.** The commit point on the relay's disk ends the gate's run of time, and `TrustedTime::hear_trusted_boot` lets only that boot mend it. This was read, and not traced on real processes.

No cure was tried. One must keep what `TrustedTime.ANeighbourThatMayHaveBeenCutOffTooDoesNotMendIt` guards, so it needs more evidence than a neighbour's run, and the test below must then supply that.

**Test.** `TrustedTime.OpenBugARunIsMendedThoughTheBootWhoseDiskEndedItDies`.
