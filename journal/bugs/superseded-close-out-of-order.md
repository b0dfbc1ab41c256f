# A superseded "close" was carried out in the wrong order

**Found by** the fault search, in 2 of 200 seeds with `givers`, `ip_links` and `clock_steps`, just after superseded safe actions had begun to count. In one, an older "open" undid such a "close" that was done. In the other, such a "close" undid a later "open".

**Cause.** The log judges nothing against a superseded command, so the older "open" stood. And `act` compared the "close" only with its last move: an urgent "close" with a wide span may follow a routine "open", but not the urgent one before that. The model has neither wide spans nor doubts.

**Fix.** `act` keeps its last 16 moves. A superseded command must be able to follow them all. One that is carried out then bars an unsafe command as if it stood.

**Test.** `SupersededClose.UndoesNoUrgentOpen…` and `SupersededClose.OnceItIsDoneYieldsOnlyToALaterOpen`.
