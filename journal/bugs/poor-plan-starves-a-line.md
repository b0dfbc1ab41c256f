# A new line keeps a slot plan that starves it

**Found by** the fault search. Seed 4000001502 recovers after 431 s, against a limit of 180. All 409 commands then arrive, and no answer is wrong. The test is `SlotPlanStory.ANewLineLeavesAPlanThatStarvesIt`.

**Cause.** The search posts a plan of random slots on a lossy line of ten. It leaves two relays in a row with one slot of 32 each. Their frames hardly collide, but are too few, so the voters behind them lag, and the console is dropped again and again.

A relay leaves its plan when it or a neighbour is hungry, but `Presence::is_near_hunger()` counts that only once the log has eight entries. The two relays were hungry only before that. Afterwards about 23 commands were under way at a time, which is likely too few, since heavy load forgives a lag of 30 rows.

No real plan is known to do this. The planner does not draw slots at random, and plans for no mesh of under 30 nodes.

**Cures,** each tried alone and on this seed only:

| change | recovery |
| --- | --- |
| none | 431 s |
| no node takes the plan's slots, as a control | 46 s |
| hunger counts before the log has eight entries | 82 s |
| a node with one or two neighbours always plays the slot game | 101 s |
| a stalled node plays it | 114 s |
| no node takes them at sparse load | 82 s |
| **kept:** a node with one or two neighbours ignores the plan | 53 s |

Only the last also brings the test under a minute. It touches no node inside a field. A poor plan could still starve a ribbon.

**Perhaps the same.** Seed 4000009546 gives a ribbon of 47 nodes four made-up plans. It then orders only 66 commands, and its revocation is not finished 180 s after the heal. It was not traced, and passes at `99feeb18`.
