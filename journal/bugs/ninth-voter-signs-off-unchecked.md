# With nine voters, a sign-off called no roll

**Found by** the tester of the order. Four relays had just gone off. A console signed off with code 0, and the order stopped without it.

**Cause.** Only a mesh with empty seats called the roll.

**Fix.** Every console that votes calls it.

**Test.** `SeatStory.AConsoleThatSignsOffKnowsWhetherItsVoteIsNeededInAMeshOfAnySize`.
