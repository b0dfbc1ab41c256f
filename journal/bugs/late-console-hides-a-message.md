# A console that entered a view late kept a message to itself

**Found by** `ARelayThatRebootsEveryTwentySecondsMissesNothingAndDelaysNobody`, seed 5: a stall of 5.6 s, which ended when a live console was dropped.

**Cause.** The console entered a planned view 0.8 s after its neighbours. Meanwhile they ignored its message, and it ignored another console's of the same generation. Both sides then had rank 2 of 2, so no report showed a lack.

**Fix.** On entering the next view, a source sends its last fragment again, unless a neighbour's coding vector has named it. That seed's longest stall is now 1.0 s.

**Not built.** Repeating all that was stamped since the view's start: in a wide field that is seconds of messages which have left already.

**Left.** Ranks can hide a lack in the same way at a relay, until it is stuck and compares outlines.
