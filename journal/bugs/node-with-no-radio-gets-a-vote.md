# A node with no radio was made a voter before those with one

**Found by** redrawing `IpLinkStory.ANodeWithNoRadioIsNotGivenAVote`, which failed on 5 of 20 draws. It looked like luck, and was none.

**Cause.** A change of voters made a node forget its siting, and with it that it is off the air. If seats were still open it drew its next turn at once, before its gateway had told it again.

**Fix.** That fact outlasts a change of voters. The story now passes on 60 of 60 draws.

**Left.** The radio's own refresh of its routes still overwrites the fact until the gateway next looks. No draw has shown that.
