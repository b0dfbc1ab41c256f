# The voters did not wait for a console that was added later

**Found by** the tester of the core. The relays' cards lost the view that had admitted it. It returned 9.6 s after the voters, eight hops away, and two commands were accepted at one index.

**Cause.** The longer wait for a silent console went by the bundle's list, which has only the first roster's. `sign-off` used the same list, so it took such a console for a relay that stays on, and let two needed voters go.

**Fix.** Both also count the consoles that the authority's orders name.

**Cost.** With such a console off, the wait is 25 s, as for any other.

**What is left.** If the cards lose the order that added the console too, no voter knows of it, and the wait is 10 s. Waiting 25 s after every power cut would cover that, and was not tried. Expected to fail: `OpenBugAConsoleThatNoVoterKnowsOf…`.

**Tests.** `OrderPowerCuts.AndAsLongIfItWasAddedLater` and `OrderSeats.OrIsAConsoleThatWasAddedLater`.
