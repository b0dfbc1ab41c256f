# A region that missed a change of key took up to 28 s to follow

**Found by** the developers, who listed it as a known issue. A trace showed a hello under the old key cross the healed cut, its answer get lost, and the next hello come 5 s later.

**Cause.** Each such hello earned one answer. Three in ten are lost, at every hop of the region.

**Fix.** An answer is repeated every half second, for 2 s, until the asker is heard under the new key. Repeats count against the same falling rate, so forged hellos earn no more than before.

**Cost.** Up to three more short frames for each unit that returns.

## What is left

Seven relays in a line now take 8 to 20 s on twelve seeds, and 11.5 on average, against 8 to 28 and 15.8. That is 3 s for the first hop, and 1.4 s for each further one.
Each hop needs a hello, an answer and about ten frames of pages, so the channel's limit is about 0.2 s a hop. The rest is the wait for the first frame of an idle mesh, and the pauses that keep answers to unauthenticated hellos rare. Those were left as they are.

**Tests.** `RevocationStory.AnAnswerThatBringsNoReplyIsRepeatedForAMoment`. Open: `OpenBug.ARegionThatMissedAChangeOfKeyCatchesUpInFiveSeconds`.
