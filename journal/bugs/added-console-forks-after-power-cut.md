# The voters did not wait for a console that was added later

**Found by** the tester of the core. The relays' cards lost the view that had admitted it. It returned 9.6 s after the voters, eight hops away, and two commands were accepted at one index.

**Cause.** The longer wait for a silent console went by the bundle's list, which has only the first roster's. `sign-off` used the same list, so it took such a console for a relay that stays on, and let two needed voters go.

**Fix.** Both also count the consoles that the authority's orders name.

**Cost.** With such a console off, the wait is 25 s, as for any other.

**Tests.** `OrderPowerCuts.TheVotersWaitAsLongForAConsoleThatWasAddedLater` and `OrderSeats.AConsoleKnowsWhetherItsVoteIsNeededBesideAConsoleThatWasAddedLater`.

## If the cards lose its order too

Then no voter knows of it, and the wait is 10 s. A source that stamps the plan to admit it remembers that, so the danger is a forced end with no other console on.

**Fix, in part.** Such an admission is announced only once another node than that console has had the order for 10 s, or 10 s after it was chosen. That is the time that a drop already leaves the cards. Its first admission can take 10 s longer.
Test: `OrderPowerCuts.AConsoleThatWasJustAdded…`.

**The whole cure failed.** To the voters and to the consoles that they know, cards that lose more than that look just like a plain power cut. So the only cure is to wait 25 s after every one.
That was tried, and it passed the test. But it adds 15 s to every power cut, which takes it past a command's default expiry. Six fault tests missed their limits: delivery resumed after 31 to 40 s where they allow 30.
Expected to fail: `OpenBugAConsoleThatNoVoterKnowsOf…`.

**A second copy of a console** shortens the wait for the true one from 25 s to 10 s, since the voters take it for that console with a new card. Not counting such a testimony has the same price wherever a console was wiped, as in `DiskStory.AfterABlackoutWithStaleDisks…`, which then took 32.7 s.
Nor would it be a whole cure. A copy that runs on a backup of the console's folder gives the very testimony that the console would have given after a power cut at the time of that backup.
Expected to fail: `OpenBugASecondCopyOfAConsole…`.
