# The alarm of twins could outlast one of them by over four minutes

**Found by** a story, when other changes to hellos reshuffled it.

**Cause,** from reading. A neighbour proves twins by hellos from boot A, then B, then A. The last may come long after B has gone, and the survivor renewed that proof once more.

**Fix.** A neighbour posts no proof while one stands that is under 90 s old. Running twins renew it themselves.

**Test.** `TwinStory.TheAlarmNamesTwinsThatStandTogetherForAsLongAsBothRun`.
