# Emptied units waited minutes to join after a split

**Found by** the tester of the seats' fixes. It was a regression of [the cure for a needless `go-on`](lone-go-on-captures-emptied-units.md).

**Cause.** An unused history called itself a dead end for as long as the alarm lasted, or for five minutes after a restart, though the other side had been emptied.

**Fix.** Word of a split names the earlier side's voters. A node stops calling itself a dead end once it has heard all of them empty, or in its own history.
At first half were enough. The tester of this fix swapped the console of a mesh of four, which with the stranded relay made half, and its "close" missed the gate (`LapsedGoOnStory.NorDoesItJoinThatRelay…`).

**Rejected.** Ending it when all neighbours of the other side are empty, or when the new unit hears none. One swap beside a stranded relay could do either.

**Cost.** About 19 bytes in that notice and in the saved record.

**Left.** A survivor that does not hear them all cannot know that they have stopped, and still waits. `LostSide.OpenBug…` is expected to fail.

**Tests.** `LostSide.*`.
