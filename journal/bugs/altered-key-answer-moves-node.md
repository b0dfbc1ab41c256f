# Somebody with no key could move a node to a drill's key

**Found by** the developers, on paper, and then shown in the simulator.

**Cause.** A key answer's sitting, view and word on the order were in the clear. A stray's true wrap could be sent again with others.

**Fix.** Each wrap has a tag over those, under the key that it wraps, by radio and by link.

**Cost.** 6 bytes a wrap.

**Left.** A unit that holds the drill's key can make tags. An answer that is replayed unchanged does what the stray itself could.

**Test.** `BesideAForger.*`.
