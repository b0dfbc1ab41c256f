# A frozen node and a restarted medium gave ages that were too small

**Found by** the small audit, once, under the sanitizers: ages 7.5 s too small a second after a thaw. The tester of the clients' record then showed it at will:
a command of over 14 s read as 2 s old, and not expired.

**Causes.** There were four.

1. A new medium carried on from the latest turn that any peer had seen, also if that peer had been frozen while the old medium ran on.
2. A node counted its sleep from the last turn that it had read. A turn that had waited in its socket made that the present.
3. A medium that was starved in its first 0.8 s stopped gathering before any peer had joined.
4. A read took the clock before its proofs were checked, and asked only afterwards whether the radio worked. If the clock jumped in between, the old reading passed for good.
   This one needs only a thaw. It showed because the new test still failed one run in six after the first three were mended.

**Fix.** A medium's time has an *era*. It goes on only if all runners, or all nodes, were awake to its end. Most nodes were enough at first, but they cannot tell a medium that died from one that ran on without them. A node that meets another era moves its clock on by the most that can have passed
since its last turn that cannot have waited. A freshness is never judged on a reading older than the port's.

**Cost.** After such a restart, ages are too large by the medium's absence. No real radio has a medium.

**Tests.** `test_a_node_that_outlives_the_field_in_a_freeze_counts_its_sleep` and four of `Switchboards`.

**A fifth cause** showed once ages had a lower bound. The audit found one that was 4.7 s too large, since the new medium had run below its speed while a node was frozen. Each turn now says how long its medium has run, on both clocks.
Only the time before that still counts at full speed, so a node that sleeps through two slow media can still be ahead. `test_slower_medium.py` has the case.

**A sixth, and the end of guessing.** On a loaded machine the small audit saw mesh time gain 1.8 s at a restart of the medium: a node counted the old medium's lag at full speed. With the medium stopped for 3 s at five times real time, a command under 5 s old had a least age of 18.9 s.
One number cannot be both bounds, so no better guess would do.

| option | why not, or why |
| --- | --- |
| Move the clock by the least, and add the doubt to upper bounds | A node that boots later takes the clock without the doubt |
| Drop the clock's name at each new era, as in a power cut | Every expiry reads `unknown` after a restart with one node off, and a console's queue still undercounts its waits |
| **The medium counts its time in a mapped file beside its key** | Chosen. It outlives a kill, so the gap is exact across any number of media, at no system call a turn |

The first two were weighed on paper. A medium on another machine or boot has no count. If the era is not vouched for either, a node now exits, since a boot is the one state that allows for an unknown gap. That ends a run of shares whose medium lost power together with a share.
Mesh time no longer counts the 0.8 s in which a medium gathers its nodes, so `test_a_node_that_slept_through_the_start_of_a_new_medium_counts_its_sleep` waits for the medium's time and not the machine's.
