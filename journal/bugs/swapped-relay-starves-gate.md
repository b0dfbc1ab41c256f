# A gate behind a new relay waited for the relay's whole refill

Found by the tester of the core. A gate had missed ten commands when its only relay was swapped. It delivered nothing for 54 to 156 s, a time that grew with the log, and by extrapolation 12 hours late in an incident.

A node fetches its gaps from their start, and serves only what it has. What the gate lacked was at the very end of the relay's gap.

## The fix

A node now runs [errands](../../docs/maintainers/repair.md#errands): it fetches what a stuck neighbour lacks before its own entries, and carries it in memory. Nothing on the air or on the disk changes.
Saving those entries in the log was set aside. They cannot be checked before the entries that precede them, and a relay with a full card could not save them.

It took four steps, on real processes with 3,200 entries and 30% loss:

| form | the gate caught up after |
| --- | --- |
| errands after 1 s for wants that claim to be brief | 24 s, in one run: a gate that hears poorly never claims that |
| also for wants near the tip | 15 to 25 s, in three runs |
| the relay's own refill pauses for the handover | 6 to 22 s, in five |
| and for a neighbour's request for a checkpoint | 6 to 12 s, in six |

The last two have one cause: a relay that has booked the air hardly hears the node behind it. With the relay's own disk the tester measured 7 s.

Each errand or pause costs the relay's own refill 3 to 10 s, and an errand that nobody can serve 30 s of every 90. The entries of an errand cross that link twice.

## What is left

Behind three new relays in a row, the gate takes 13 to 38 s on twelve seeds, with 2,000 entries or 6,000. The story's 25 s had held only by its seed, and missed on about half of 24.
Each relay hears the one behind it only every few seconds. Pausing its own refill at the first request that it hears gained nothing (12 to 34 s), and was taken out. That limit now stands as an open bug, and the plain story allows 25 s for each relay.

The channel could carry those ten commands and a checkpoint over four hops in about 1 s. On eight seeds, the checkpoint reached the gate after 1.5 to 23 s, and the commands 9 to 15 s later.
In that second part the air was mostly quiet. A relay starts an errand only at a second request, requests come every 2 s by then, and the three relays wait one after another.
To start at the first request would make every emptied node run errands for neighbours that others are already serving. It was not tried, and would leave the first part as it is.

Tests: `ErrandStory.*` and `ErrandsTest.*`.
