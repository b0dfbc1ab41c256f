# An open gate read `well` at a unit with several topics

**Found by** the tester of the clients. Its position did not fit the 32 bytes of the state.

**Cause.** The position was dropped, and the unit judged itself from that text.

**Fix.** The unit judges from its own slots. Positions are cut to their first word, and those in trouble go first.

**Test.** `Position.InTroubleIsNeverLeftOutOfAState`.
