# The soak on a busy machine

## The problem

`test_seeds.py` failed once, on seed 910010 with the sanitized program, in a full run of all tests. Only the first 200 characters were kept, and they named no rule. They did show a slow run: 2,486 commands, 76 of them still pending.

Two assertions began with that same line, so which of them failed is not known. Each way of failing that was found is below.

## How it was reproduced

The machine had 32 cores and a load of 60 to 250. The records were kept, so that the new checker could be tried on those that had failed. It passes all nine.

Of the rules that the test judges, only `unknown_without_cause` broke. In some runs a script planted stalls: about every 9 s it stopped a node, the medium, the clients or all of them, for 0.4 to 4 s.

| runs | broke it, with the old checker | with the new |
| --- | --- | --- |
| 910010, sanitized | 1 of 16 | 0 of 15 |
| the same, on two cores | 0 of 7 | 0 of 11 |
| 940002, sanitized | 0 of 7 | 0 of 1 |
| 910010, with stalls | 4 of 12 | 0 of 12 |
| 940002, with stalls | 4 of 6 | 0 of 6 |

The runs on two cores look most like the one that failed: about 2,500 commands, with up to 130 pending. Their medium ran at a third to a half of real time.

## What was found

| finding | whose fault | what was done |
| --- | --- | --- |
| A node that the host holds up for 1.1 s, or the medium for 0.7 s, can lose the link between them. It then gives no upper bound, which is right. The checker knew only the freezes that the soak itself had made | the checker's | A span with no answer from the node, or no time from the medium, counts as a freeze |
| After a power cut, three nodes read `unknown` for 15 s after they had caught up. They did not yet share the others' clock | a true answer, but a slow product | [See below](#the-slow-handshake). The checker lets a cut last until all nodes have dated one new entry |
| After a power cut during a partition, an entry read `unknown` for 3 s, in one run of 940002 | the known issue `expiry-unknown`, so the test had passed by luck | The same |
| A run that ended unsettled, with under 60 s of calm, was inconclusive, and failed a test of rules that need no speed. Slow runs were unsettled, with 70 to 83 s | the test's. It was not seen to fail | Such a run is `UNSETTLED`, and its rules are judged. One with too few entries still fails |
| `loser_is_told` and `older_follows_urgent` went by readings that said `may_be_superseded`. A slow run can end before any console has read an entry | the checker's. Only the second was seen to fail | They demand equality, or an order, where some reading was whole |
| A follower's line was taken to be at most 0.5 s old | the checker's. It was not seen to fail | It counts from the last status that lacked the entry |
| `age_min_s` was too large | **a wrong answer** | [Fixed](#the-least-age) |

**Wrong guess.** I expected stalls of the host to explain it all. They explain seven of the nine runs, and not the only one that broke with no planted stall.

**What the checker lost.** To measure it, every `live` expiry in a record was turned into `unknown`, and the breaches counted. In 11 records the new rule found 69% as many as the old, and from 50% to 98% in each. An earlier draft found none in one run on two cores, which was not measured again. So the rule is **weaker**: it no longer judges commands that are given between a power cut and the joining of the clocks. No bound on that time could hold, since it takes round trips over links that lose frames. If a settled field never joins in 40 s of calm, the old rule applies.

## The least age

An entry's `waited_s` is an upper bound, and the lower bound on its age took in all but a second of it. A request that came at the end of its console's freeze was therefore said to be at least as old as the freeze. `vs_installation` rests on that bound, so it could say `before` of a command that was given after the installation. That follows from the code, and was not seen. The soak's `lower_bound_too_large` had been [eased](replaced-tests/truth.md) to allow the age.

The lower bound now counts only the wait since the span's end. A break in the order's clock moves that end up, so the end on the console's own mesh time is used if the entry has one. A broadcast has no span, and counts from its stamp. The expiry still counts from the span's start, which is the safe side.

The simulator's check now holds the least age to the latest time of giving. With the old bound, 7 of 30 seeds of the trait `givers` broke it. With the new, none of 800 seeds did. `lower_bound_too_large` excuses no freeze and no declared wait any more. The old program broke it so in 10 of 10 sanitized runs, and the new in none of 6. `caught_up_stays` excuses a failing disk only while it is full and for 6 s after. Two runs with 14 full disks held.

## The slow handshake

In this field, console 1 is the only way to relays 6 and 9. A probe in the simulator had the same places, 30 commands a second, a partition and then a power cut. It counted the seeds in which a new entry had no upper bound at a node that had caught up. Most such spells lasted over 20 s, and some to the end of the run.

Traces showed three causes:

1. Under heavy load each console says a hello at every meeting, and those of hidden consoles collide. Such a hello counts as the handshake's try, and uses up its echoes, so the hello that would have gone in a clear slot never goes.
2. Those tries soon stretch the gap to 10 s.
3. A relay asks once for each hello that it hears. If the question or the echo is lost, it may wait 36 s.

| change | seeds that showed it |
| --- | --- |
| none | 15 of 120 |
| a hello before its time is no try of a node that awaits an echo | 12 of 120 |
| that, and it asks up to 8 times | 14 of 120 |
| such a hello is no try and uses up no echo, but only after the quick tries | 12 of 160 |
| that, asking up to 20 times, and the gap doubles every second try | 7 of 160 |
| such a hello never counts, and the gap doubles every second try | 5 of 160 |
| that, and asking up to 20 times | 3 of 160 |
| such a hello never counts, and asking up to 30 times | 3 of 120 |
| that, and the gap doubles every eighth try | **0 of 120** |

**None was adopted.** Each changes the hellos of every boot, and its cost in a crowd of 600 and on the idle bound was not measured. The last is the one to start from. The answer is `unknown` and so on the safe side, and it is the known issue `clock-unshared`. The fault search shows the third cause alone with `swarm --first 3071200246 --seeds 1`: a gate with one weak link did not open for three minutes.

## The rules that the test does not judge

| rule | what the records show |
| --- | --- |
| `dropped_without_cause` | A console that was held up or starved dates a request from when its queue was last seen empty, so an expiry of 2 or 5 s passed early. That is the documented rule, and the command was in no log. It showed only with planted stalls, or on two cores. |
| `everyone_catches_up`, `settled_after_heal` | The calm is counted on the machine's clock. On two cores, 80 s of it were about 30 s of the medium's. In a few runs at nearly full speed, consoles were still behind after 85 s. In the one that was traced, two had been emptied under load, which is the known issue `emptied-waits`. |
| `receipt_never_came` | The same, or a retry at an emptied console whose receipts were not all back after a minute. `unknown` was true. It is the known issue `retry-receipts`, and its cause was not traced. |
| `age_too_large` | A request with no token counts from the start of its console's freeze, and the checker counted from its sending. It now allows for that, as its rule on dropped commands did. |
| `installation_unknown_without_cause` | The known issue `new-unit-unknown`. No run had a false `before` or `after`. |

## What a console whose clock stood can tell

Take two runs. In one, a console is paused for 3 s with its clock, and a request comes at the end. In the other there is no pause, the request comes 3 s earlier, and the air is silent. Until the next frame, the console has had the same inputs at the same readings in both. So no rule of its own can date both requests rightly. It must either wait for a frame, or give every span an open end.

- **A frame that it merely hears is not enough.** A modem may have kept it from the start of the pause. It shows that the time is at least so late, and the span's end needs "at most".
- **A round trip is enough,** if it begins after the request came. That is two frames for each command or burst, and more at 30% loss. It adds about a tenth of a second for each neighbour, at the handshake's pace. So it is not free on the air, and was not built.
- **An open end** would put every command in doubt with all that come until the console next hears a frame, which is seconds in an idle mesh.
- **Before its first frame,** a console's first step is its time off plus any pause, and nothing parts the two. Counting the whole step against its commands would expire all that is given in the first seconds after a night off. Calling their age unknown would keep a gate from opening for them.

Only a second clock that runs through the pause could tell, such as the client's on another machine. Both known issues stay.
