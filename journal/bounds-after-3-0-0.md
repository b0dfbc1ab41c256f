# The bounds on cost and catch-up, after 3.0.0

One cure was kept, for [a quiet region's catch-up](bugs/quiet-region-catches-up-in-waves.md). **The cost is not cured.** Nothing was tried for `idle`, `sinr-30`, mass enrolment or a cut at the peak.

## The cost

[The exact account](one-account.md) was the suspect. Cells are cost and p99, each from one run of seed 985000001.

| | `rolling` | `fades-3` | `targeted-3` |
| --- | --- | --- | --- |
| as it is | 0.645, 5.3 s | 0.759, 7.8 s | 0.604, 4.9 s |
| a command earns 0.54, not 0.58 | 0.632, 6.3 s | not run | 0.596, 5.4 s |
| the root hands down its uncorrected estimate, and the count is unused | 0.670, 6.6 s | 0.744, 7.6 s | not run |

Neither was kept. The first buys 0.01 for half a second or more, and the second gains nothing.

A trace shows that the account sees most of the debt: 15 frames of a true 22 in `rolling`, and 49 of 70 in `fades-3`. But its lever, the wait for a collection, is weak. In `fades-3` the wait was over 4 s for half the run, and floods alone cost 0.475, asks 0.079 and notices 0.055.

An earlier attempt, whose code is lost, brought `rolling` to 0.54 and `fades-3` to 0.59 in single runs. It changed tests' limits, so it was not kept. So the channel does not rule these two out.

`idle` sent 0.105 frames a node a second on that seed, half of them hellos. The benchmark's own draws send 0.085 to 0.089.

## What the channel rules out

A full frame takes 8.48 ms and holds one command of 200 bytes. So a listener gets at most 118 a second, or 83 at 30% loss.

| case | arithmetic |
| --- | --- |
| 5 s after a long cut | At most 413 commands arrive in 5 s. The story's 600 need 7.3 s, with no live traffic and nothing to pass on |
| a relay whose links lose 95%, at 10 a second | It gets at most 5.9 a second |
| the peak along a chain of single relays | One in three can send at a time, which carries 27 a second at 30% loss |
| 0.6 on a line one relay wide | Each relay must pass each command on, which takes 1 / 0.7 = 1.43 frames |

The other misses are not shown to be the channel's.

## The recorded misses

Seeds 1 to 8, at `005f9b40` with the cure. The known issues' upper figures cover both columns, and `limits.toml` was not tightened.

| median and worst | recorded | measured |
| --- | --- | --- |
| catch-up after a short cut at the peak | 12.8, 22.7 s | 9.7, 11.3 s |
| its bystanders' p99 | 18.3, 30.1 s | 13.2, 22.1 s |
| the longest wait beside a busy mesh | 10.6, 82.6 s | 6.4, 44.1 s |
| frames a node a second with a table open | 0.26, 0.29 | 0.21, 0.23 |
| resuming after power cuts, on 15 hops | 33 s, never | **118 s**, never |

**The cure probably worsens the last row.** Without it the median is 73 s and the worst 113 s, and with it three seeds do not finish. The story passes either way, since its miss is `inf`.

Five rows have a miss of `inf`, so they still cannot worsen. The count of commands that got everywhere would be a finite measure. It is not yet in the table:

| story | submitted | median | worst |
| --- | --- | --- | --- |
| the peak under hilltops | 751 | 615 | 582 |
| the peak on `sinr` | 601 | 305 | 264 |
| the peak through one relay | 1,801 | 562 | 86 |
| a relay with only weak links | 600 | 87 | 31 |
| power cuts on 15 hops | 2,600 | 484 | 282 |
