# Hellos

## The problem

Roles and slots are chosen from two hops' knowledge, which only hellos carry. At one command a second the whole budget is 0.6 frames
a node a second, so a settled mesh can afford about 0.03. A new mesh needs a hundred from each node.

The idealised prototypes sent one every 8 s (0.125 a second) or drew slots by lottery (0.016, with 60% of the goodput). Here a node
talks freely while it settles, and then only for a reason or after about 36 s. An idle field measured 0.035.

## How long to settle

| settling | forwarders' frames that collide | p50 at 10 a second, two seeds |
| --- | --- | --- |
| 50 s | 18% | 1.90, 1.86 s |
| 90 s | 14% | 1.81, 1.67 s |

The shorter one would also halve the simulator's warm-up, but the schedule lasts for days. Once commands flow, what is left of the
90 s passes six times as fast.

## Silent neighbours

The first version dropped a forwarder after 20 pieces of silence. Under `sinr` overload that fed itself: a dropped neighbour's
frames could not be opened, its cover was replaced, and the new forwarders drowned out more links. In 30 s the backbone grew from 49%
to 91% of the nodes. A silent forwarder is now only marked absent, each false alarm doubles its allowance, and under heavy load
roles and link measurements stand still.

Release 1.0.0 then had six separate times of silence. Carried units kept departed neighbours for 400 s, and parked consoles dropped live ones after 3 s.
Now a neighbour's lease is eight of the gaps that it keeps to, and a node that meets strangers settles again. `carried` went from 71 s or never to 2.4 s.
The short lease under heavy load assumes that everyone uses its slots, which is false on weak links, so it does not apply there.

## After a power cut

Settling afresh under a backlog made collisions look like poor links: measured quality fell from 0.62 to 0.33, two nodes in three
became forwarders, and nothing was delivered for 30 s. A settled node now keeps its hello on disk, and resumes that duty if most of
the same neighbours answer. The stall fell to 5.5 s.

## Dense spots

This is the first design. [Crowds](crowds.md) tells how its limits of 19 and 32 links became 40 and 48.

Twenty nodes in one yard stalled for 14 s at 3 a second, and 600 delivered nothing. There were five causes.

| cause | cure |
| --- | --- |
| a slot jammed for every listener harmed nobody further, so all took the same twelve | a slot that reaches nobody is given up |
| more owners than slots | from 19 links on, idle nodes own none, and speak only into a clear carrier |
| lists cut short by the frame made taken slots look free | a cut list is completed from the hearer's own |
| all saw the same need, and moved or joined at once | each acts by a chance that starts at one over its rivals, and doubles |
| past 32 neighbours no list is good enough to negotiate by | consoles and voters take slots by their place in the lineup |

The second cure alone made things worse (79% of frames collided), since it came with shorter hellos. With the first four, the yard
of 20 had a p99 of 1.7 s, but a yard of 100 still lost its order on some runs. With all five, 600 nodes in one yard have a p99 of
1.4 s at 3 a second and 2.5 s at 20.

Counting as rivals only the nodes with nearly the same neighbours was not enough. In an even field of degree 20 there are none, a
quarter of all roles changed every 10 s for ever, and p99 at 10 a second was 10.7 s. Rivals now also grow with the square of the degree.

## What they cost now

An idle field sends 0.05 hellos a node a second: 0.027 by the timer, 0.009 for news such as a console that drives up, and 0.007 each from consoles and in answer to their probes.
At one command a second they come to 0.036 a command. Forwarders' data frames renew their leases, so their timer could run at a third of its pace, which would save 0.008.
That was not built, since the alarm for twins and the routes to consoles also go by hellos.
