# The fault search did not know that urgent commands yield

**Found by** the fault search, at seed 725100141: "first counts at 0, and entry 5 is called a repeat of 0".

**How it showed.** Console 1 was given two urgent commands to one unit, and after a wipe took their retries in the same order. Console 2 put the newer one into the log first, so the log voided the older. The manual promises just that.

**Cause.** The check allowed a void try only if an earlier entry named it in its own marks. It knew neither yielding nor lone countermands.

**Fix.** It reads lone countermands, and judges yielding by what the clients did. Both commands must be urgent and share a target. The entry's console must have taken the void one first, on the same disk, before its log had the other. The other must count at an earlier index. Trusting the entry's yielding marks would be shorter, but would pass a console that sets wrong ones.

**Test.** `YieldingCheck`, and `Yielding.TheOlderIsVoidBehindTheNewer`.

**What is left.** The log dates the other command by its stamp. So an old one that waited at another console, and was retried here after a new one, voids the new one if both are stamped at once. Subtracting its wait is unsound: that is only an upper bound, so an "open" could follow a "close". `Yielding.TheNewerCountsBehindAnOlderOneThatWasRetriedAfterIt` is expected to fail.
