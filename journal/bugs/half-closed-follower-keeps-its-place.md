# A follower that half-closed and then left kept its place for a minute

A tester's lead. With every place taken so, a new reader got 429.

**Cause.** The node probes a follower once, when it half-closes. A later close sends nothing, and the client's kernel answers keep-alives for 60 s more.

**Fix.** When no place is free, the oldest half-closed follower gives its own up.

**Rejected.** More leading zeros as probes: some clients take only 16 digits for a chunk's size. Cutting off a half-closed request that waits for a command would leave its sender without an answer, so that keeps its place until its `timeout_s`, or for that minute.

**Cost.** A half-closed follower that is still there is cut off when the places run out, and resumes from its cursor.

**Test.** `test_a_follower_that_half_closes_and_may_have_left_keeps_no_other_out`.
