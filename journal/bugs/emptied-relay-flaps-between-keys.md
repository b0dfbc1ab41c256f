# Beside another mesh, an emptied relay flaps between two keys

**Found by** the tester of the last fixes, on real processes. A mesh had changed its key and was paused. Another mesh on the channel had had a `go-on`. An emptied relay of the first used keys 1, 0, 1, 0, 1 on one disk (S7), and was deaf for about 60 s of every 95. It delivered 37 and 48 s after the voters returned.

**Cause.** The fix in [given-up-key-spreads.md](given-up-key-spreads.md). Labels do not say whose they are, so the key store took the other mesh for a later history of its own. A node that has delivered nothing goes back to its bundle's key after 30 s of those, and refuses its neighbours' key for a minute. In a paused mesh it never delivers, so that repeats.

**Fix.** The key store no longer goes by labels, but by [calls](split-with-another-key-raises-no-alarm.md) that only this mesh can make. That also ends the alarm of another history beside a stranger.

**Cost.** An emptied unit beside a lost one waits for the mesh to hear it and call, which may add a minute.

**Test.** `RevocationStory.AnotherMeshThatWasOrderedToGoOn…`. It replaces an expected failure that fed labels to the key store alone.
