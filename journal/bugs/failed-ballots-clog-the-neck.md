# Failed ballots clogged the link that they waited for

**Found by** the fault search: seed 5095979 never recovered, and 9007192 and 13082888 took over a minute and a half. Each has a lossy neck.

**Cause.** A forced end cuts at the highest `held`, so its messages must first cross the neck. Each round that failed meanwhile released every voter's pool again. The transport queued all of it ahead of what neighbours lacked, so the next round failed too.

**Fix.** A released message that the coding buffer has is not queued again. It goes to whoever lacks it, as any other.

Any change makes such seeds pass by luck. So each cure was switched on in the middle of the same run, on 3b5eb44, where the stall begins:

| seconds to recover | 5095979 | 9007192 | 13082888 |
| --- | --- | --- | --- |
| as it was | over 180 | 127 | 99 |
| no message twice in the queue | over 180 | 111 | 90 |
| generations' ages counted from the first rows | over 180 | 80 | 95 |
| this fix | 149 | 52 | 76 |
| the last two together | 149 | 48 | 66 |

Switched on only at the second stall of 5095979, the fix ends that view after 55 s, too late for the limit. That field's bridge delivers a fifth of its frames, and stays slow.
The same code was still there when this was mended. On 1,000 fresh seeds, in batches of 25, the batches' three slowest recoveries went from 91, 78 and 74 s to 91, 70 and 65 s.

**Test.** `Live.APoolThatIsReleasedAgainTakesNoMoreSlots`.
