# A relay in a console's place lost its seat

**Found by** the tester of the seats' fixes. In a mesh of three, a console was replaced by a relay. Two voters were left, and one death stopped the order.

**Cause.** A former console's id stays barred, so that the old unit cannot send. The fix for [retired units](retired-unit-keeps-its-seat.md) gave up every barred seat.

**Fix.** An id that a relay now has is barred only as a source. It keeps its seat, may volunteer, and counts as a voter that stays on.

**Test.** `SeatStory.ARelayWithTheIdOfAFormerConsoleVotesLikeAnyOther`.
