# A retry made a second command at a wiped console that started at the present

**Found by** the developers, who listed it as a known issue.

**Cause.** The keys of a lost disk are only in the entries that the order skips.

**Fix.** A console refuses that order, with 409 `order_refused`, unless it is signed on and has no search open, or lacks nothing. A stopped console always refuses it.
Refusing the keys instead was weighed: a new key without `first_try` looks like a retry, so the bridge would have been refused for 72 hours.

**Cost.** A wiped console whose id has sent commands must refill, or import a log. First tries go out meanwhile. A console that an earlier release started at the present still lacks those keys.

**Test.** `CommandStory.AKeyHoldsThoughAWipedConsoleIsToldToStartAtThePresent`.
