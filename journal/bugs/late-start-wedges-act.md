# A start at the present wedges `act`

**Found by** its developer, on rerunning an older script. With a timed "close" as the last entry, `act` read no further command until that was due.

**Cause.** The node took that entry's cursor and gave an empty answer, which `act` tried again for good.

**Fix.** It asks for no entry before the node's first.

**Test.** `LostHistory.ActAsksForNoEntry…`.
