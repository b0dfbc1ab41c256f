# Slots planned from a survey

**Built, and not in the product.** Commit `7c6d9626`, on top of `aa860018`, has all of it. It lifts the peak on a disc from 32 to between 36 and 40. On `sinr` it gains a fifth at 600 nodes, and under a hilltop nothing.
It changes every hello and every warm-up, and was never played against the limits or the incidents.

## The problem

The [slot game](slots.md) sees neither the field's cuts nor senders that harm without being heard. The targets were a goodput of 40 on `steady-60` (32 now), 16 on `sinr-30` (9.7) and 28 on `hilltop-40` (20). None is met on fresh seeds.

## What the commit has

Files are in `src/core/transport/plan`.

| part | how |
| --- | --- |
| the model: `field_model`, `unheard` | On a plane the count of senders over a gain follows a power law. The surveyed signals give its exponent, so the path loss is measured and not assumed. Shortest paths rank the unheard senders. A faint link that is the only way to eight nodes or more gets four quiet slots each way. |
| the planner: `planner`, `cuts`, `coverage`, `cut_search`, `rating` | It anneals a steep sum over cuts, which maximum flows find. It is pure, repeats itself, and counts and bounds its steps. |
| the survey: `surveyor` | The view's first console calls it 22 s after its boot, at a sparse load. It is the census's convergecast with longer riders. Each link is told by one end. |
| the spread: `plan_codec` | The plan is a notice of a few pages, so anti-entropy mends losses and the later of two plans wins. A relay whose neighbours have changed posts that it is outdated. |
| the hosts | The daemon plans on a thread. The simulator charges 40 million steps a second. |
| its use | Relays take their planned slots. Consoles, and relays near hunger, still play the game. Admission's pace is 0.72 of the median node's planned rate. `emberline status` shows that pace and the narrowest cut. |
| on weak links | A relay skips a slot unless a listener lags. One that lags speaks in a random slot too, and slows admission. |

`emberline-planner SCENARIO...` rates a plan on the true radio in seconds, with no simulation.

## The planner alone

Fragments a second with ideal coding and parked consoles, on fields that were not tuned on. Seconds are those of an `-O1` build on a machine with three times more work than cores.

| field | exponent read | narrowest cut: planned, true | median node: planned, true | million steps | seconds |
| --- | --- | --- | --- | --- | --- |
| disc, 1,000 nodes | | 52, 52 | 62, 62 | 1,063 | 11 |
| scattered disc, 600 | | 35, 35 | 57, 57 | 542 | 5 |
| `sinr`, 600: exponent 3.5, 4 dB | 3.1 | 14.6, 14.8 | 21.5, 24.7 | 727 | 13 |
| 1,000: exponent 4.2, 6 dB | 3.9 | 30.5, 24.7 | 35, 37 | 1,062 | 20 |
| 1,000: exponent 2.8, 3 dB | 2.4 | 2.3, 3.4 | 7.8, 12.4 | 891 | 17 |
| 1,000: fading of 2 dB | 3.1 | 13.4, 14.8 | 22, 27 | 1,035 | 31 |
| Grenoble's links | | 47, 42 | 57, 57 | 22 | 0.2 |

The exponent reads about 0.4 too low, so the din is overrated; at 2.8 that leaves 25 nodes unserved. A search that knows the true gains has reached 25 on `sinr`, so the guess, or the objective, loses much.
**No small core was timed.** The best seen here was 200 to 350 million steps a second and the worst 34, so the simulator's charge is an assumption.

## On the air

Goodput, one run each, with the usual 120 s of warm-up. "Without" is the same code with no planner.

| case | without | with |
| --- | --- | --- |
| `steady-60`, seed 4102, 90 s | about 32, not run | 37.9 |
| seeds 4101 and 4103, 90 s, **with a short survey** (below) | | 23.1, 9.2 |
| their first 30 s, once that was mended | | 39.8, 35.6 |
| `sinr-30`, seed 4101 | 8.1 | 9.1; 9.9 after a warm-up of 200 s |
| `sinr-30`, seed 4102 | not run | 9.7 |
| 200 nodes at 30 a second: exponent 4.2, 6 dB | 10.5 | 17.6 |
| exponent 2.8, 3 dB | 0.0 | 4.8 |
| fading of 2 dB | 8.8 | 11.8 |
| 200 nodes on a disc at 10 a second: p99, cost | 1.72 s, 0.532 | 1.78 s, 0.532 |
| `hilltop-40`, the tuning seed, 30 s after a warm-up of 180 s | about 20, not run | 20.8 |

Only the third row is of the commit itself. The others came before its last two changes: the survey's patience, and keeping two rules for weak links off the disc.

Each change, on tuning fields, for 30 s:

| | goodput |
| --- | --- |
| disc, 600 nodes: the plan, at its pace of 42 | 43.0 |
| at a pace of 46 | 38.5 |
| `sinr`, 200 nodes: the plan dropped as the load starts | 9.4 |
| the plan, in every slot | 13.2 |
| skipping slots worth under 1.5; under 4 | 16.4; 17.7 |
| that, but a lag does not slow admission | 16.7 |
| that, with beliefs that know of capture | 17.7, against 17.9 without, so they were dropped |
| `sinr`, 600 nodes: slots frozen; the game mends near hunger | 10.1; 12.7 |

The `sinr` rows with a plan allowed 2 s more of waiting, and a row time of 150 ms. The commit has neither, and one run without them (and with a console's unsent limit at 2) gave 9.9 for 10.1.

## What went wrong

- **A plan from a short survey starves nodes.** Six seconds of silence ended a survey with 510 of 600 answers. Half of a silent node's links are unknown, and with such a plan single nodes stayed behind for good. Now the caller waits 30 s for named nodes, and makes no plan if over 1% lack. The game did not rescue those nodes, and nor might it under any other wrong plan.
- **One node sets the goodput.** On `sinr`, with slots frozen and none skipped, a corner node with four links of 6 to 9 dB got one command while the rest got 390.
- **The census is a narrow pipe.** As it was, it took 66 to 97 s for 600 answers. With acknowledgements on batches, quicker tries and several parents it takes 48 to 66 s on a disc, and 76 to 101 s on `sinr` or under a hill. There the plan comes after the warm-up.
- **Flows cost more than annealing:** 170 million steps a search, against 4 a sweep. Taking the sinks outwards from one node, and not at random, cut that to 45.

## Where it stands

The core's 985 unit tests pass. So did 30 seeds of the fault search at 40 nodes, before the last two changes; it does not yet aim at planners.
Four stories show a plan arriving, a caller that dies, two poor plans that meet, and a fire. All passed on seeds 1 and 2 before those changes. **On seed 3 the fire brings no new plan in ten minutes,** though commands go on. The cause is not traced; dead nodes that are still listed may make the survey count as short.

It has not run on real processes or been linted, and the status line is untested. The manual does not describe it. What is left, in order:

1. Rebase, and play the limits and the incidents. Planning adds seconds to each simulated field of 30 nodes or more.
2. Let a node that starves under a plan throw it off, with its neighbours.
3. Trace the fire. A survey also waits for a sparse load, so a busy mesh never plans again; and after a blackout the notices are gone, and it plans anew.
4. Let the plan size a hill's claim. It keeps the fixed ten slots, which carry 25 a second at most.
5. For `sinr`: correct the exponent, plan for the faintest listeners, and let consoles choose by the plan's prices.
6. Merge the survey with the census of links, and let the daemon stop a planner when it exits: it now waits for it.
