# A relay that rebooted and died left a cut-off gate without ages for good

Found by the checker of the record. A regression since 7038395.

There was no power cut and no leap. A gate's links faded for 16 s. A relay rebooted, was heard by the gate alone for 3 s, and died before it had the time. Then the link through another relay came back.
The gate told of a false `last_leap`, and the entries of the gap never got an age. A fresh "open" failed as "too old" in 5 tries of 6, and in none of 3 without the reboot or on 7038395. It fails safe.

**Cause.** The commit point on the relay's disk ends the gate's run of time, and only that boot could mend it. Another neighbour's word will not do, since it may have been cut off too.

**Fix.** The order mends it as well, once the gate has seen it run with most of the same boots as voters, and has not leapt. Those voters' clocks never went back, so they were never ahead of the gate's.
Readers wait for that for up to 20 s from when the order first passes the relay's disk. With 10 s, 2 seeds in 22 ran out, since an idle console leaves that long between two pulses.

**Cost.** That wait. If most voters also restarted or were replaced during the cut, the gap stays: that may have been a power cut.

On 14 real processes the "open" had no age in 3 runs of 3 before, and had one in 3 of 3 after.

**Tests.** `AgeStory.ALinkThatRestartsAndDiesTakesNoAgeFromTheGateBehindIt`, `TrustedTime.ARunIsMendedThoughTheBootWhoseDiskEndedItDies` and the one after it.
