# Batons: fragments and watermarks along wide fields

## The problem

On a line of 113 hops, at two commands a second, p99 was 13.3 s at a cost of 0.86. A probe showed that the flood alone took 7.5 s in the median, and 13.0 at worst. On drawn incidents it was far worse:

| incident of seed 1 | p99 s | cost | half the nodes have a message after |
| --- | --- | --- | --- |
| `large-06`: a ring of 1,631 nodes and 101 hops, 32 consoles | 51.8 | 1.81 | 16 s |
| `full-size-02`: 3,086 nodes, 159 hops, 64 consoles | 262 of 371 commands | 3.04 | 57 s |

Two causes. Lanes and wide mixes, which serve light load, jam on thin ground from about five fragments a second. And a collection cost a frame a node, lagged mesh time by seconds, and had to succeed as a whole.

## The floor

With 30% loss, anypath needs 1.16 frames a hop. At a slot each, that is 1.2 s and a cost of 0.18 for 113 hops. A command needs about one crossing, if watermarks flow all the time. A pair of sweeps costs about 0.45 frames a node, so the promise pays for one pair in three commands. A command then waits for up to three periods: for its clocks, for its votes, and for the outcome. At two commands a second that gives about 5 s.

## The design

[The manual](../docs/maintainers/forwarding.md#wide-fields) has it. One class, `Baton`, serves fragments and both kinds of sweep. There is no switch by load for watermarks, and only a local one for runners, which a node simply stops calling for. It needs no geometry: a runner goes to the neighbours that reach most new nodes, and sweeps follow the routes to one voter.

## Options, and what each part gains

Single runs on tuning fields, as p99 in seconds / cost. Like runs differ by about 1 s and 0.02. `line28` is four rows wide and 66 hops long. `c-01` is a ragged line of 81 hops, and `c-03` has branches and 71. Both have 24 consoles and one to six commands a second.

| `line28`, commands a second | 2 | 4 | 10 |
| --- | --- | --- | --- |
| watermarks ride; own slots, every node sends | | 13.8 / 0.88 | 6.6 / 0.64 |
| sweeps; lanes | | 7.3 / 0.62 | 20.2 / 0.97 |
| sweeps; lanes, and batons of mixed rows | 5.6 / 0.73 | 6.1 / 0.62 | 21.4 / 1.03 |
| sweeps, and watermarks hurry too; own slots | | 5.3 / 0.85 | 6.5 / 0.68 |
| **sweeps alone; own slots** | 7.1 / 0.86 | 5.5 / 0.68 | 6.8 / 0.57 |
| that, and batons of mixed rows | 5.1 / 0.86 | 5.5 / 0.70 | |

Own slots with sweeps were the only row that holds at every load, so the hand-over went. Lanes are cheaper at light load by about 0.1.

| with sweeps and own slots | without runners | with |
| --- | --- | --- |
| `line28` at 2: seconds until all have a message, median and p99 | 2.4, 4.1 | 1.5, 3.0 |
| `c-03`: the same | 4.9, 7.9 | 2.9, 5.5 |
| `c-01`: the same | 4.1, 5.7 | 3.3, 6.9 |
| `c-03`: p99 / cost | 8.6 / 0.79 | 7.4 / 0.79 |
| `c-01`: p99 / cost | 8.8 / 0.79 | 8.8 / 0.81 |

So runners gain least where the load is highest. Their gain was not measured alone on fresh seeds.

Waiting a second before a NACK took `line28` at 2 from 0.84 to 0.72, at the same p99.

## What failed

- **A baton that belongs to no fragment,** and carries whatever mix is freshest. It is the shortest code, and mends for free. But two that cross take each other's place, and on 113 hops the slowest message still took 9 s.
- **Choosing by how thin the ground is.** The plan was to keep runners and volunteers out of towns. With at most 18 nodes in the second ring as "thin", p99 rose from 10.8 to 13.3 s on `c-03`, and from 9.5 to 11.6 on a field of towns. Runners work in towns too, so there is no such rule.
- **Only forwarders mend behind a runner.** It saved 0.04, and messages then queued at necks: 14.2 s for 8.8 on `c-01`, and 10.8 for 7.4 on `c-03`.
- **A console tells its clock in one unanswered frame,** if sweeps pass it. It saved 0.01. But the root waits for the worst of all consoles, and twelve in a camp collided. Clocks there were 3 to 5 s old, where 0.7 was due.
- **Trusting no carrier while another runner is near.** Repeats more than doubled, for no gain.
- **A shorter quiet behind a baton,** together with that: 0.11 to 0.17 dearer.
- **Signs of seven bits with no salt.** A quarter of all frames called a stranger too, and inward sweeps multiplied until they jammed the line.
- **Forks without the routes' gradient.** Outward sweeps turned round, and ran all the way back.

Commit `661b10c3` has both trials as patches, with the probe that gave these figures and a knob for each rule.

## Fresh seeds

`f1374e7e` against `d17eff04`, which differ only by batons, in virtual time. Each cell has three seeds, 7401 to 7403. "Never" is a run that ended with commands undelivered.

| field, commands a second | p99 before | after | cost before | after | must be |
| --- | --- | --- | --- | --- | --- |
| line of 50 km, 2 | 16.9, 21.0, 26.8 | 8.0, 15.1, 8.8 | 0.81, 0.98, 1.08 | 0.67, 0.80, 0.78 | 7 / 0.7 |
| ring of 100 km, 2 | 34.0, 25.3, 27.9 | 10.9, 13.7, 10.2 | 1.25, 1.20, 1.29 | 0.95, 0.97, 0.96 | 8 / 0.7 |
| line of 100 km, 2 | never, never, 59.2 | 19.2, 9.9, 18.4 | 3.99, 3.14, 2.01 | 1.25, 0.85, 1.10 | 14 / 0.8 |
| line of 50 km, 10 | 12.3, 12.7, 12.5 | 9.1, 12.9, 10.8 | 0.55, 0.61, 0.57 | 0.50, 0.59, 0.54 | 11 |

**No row holds on all three seeds.** At ten a second the median is about 1 s slower than before. On another seed, hellos and notices made 0.23 of the ring's cost, and 0.29 of the long line's.

Of the 16 `bands` of seed 7404, 13 measure over 50 hops. Their calm p99 fell to 0.66 of what it was, in the geometric mean, and their cost to 0.86. The worst pair, with a peak, stayed at 21.2 s. The other three, and two ordinary incidents, gave the same figures as before: no frame of a narrower field has gained a bit.

Three of that seed's four smallest `large` incidents delivered everything, with a calm p99 of 10.0, 28.2 and 36.2 s, and costs of 1.35, 1.63 and 0.94. The two slow ones have peaks. The fourth, and all four on the old program, took over seven minutes to simulate and were stopped. [The table at full size](where-the-time-goes-on-a-line.md) has two more.

## Left

[Why sweeps were lost](lost-sweeps.md) goes on from here.

- **It is more code, not less:** about 1,100 lines came, and 120 went. Fields of up to 50 hops still have collections and lanes. Sweeps and runners were never tried there, and might replace both.
- **Fields of 30 to 50 hops with thin necks** get none of this. `band-11` of seed 1 has 52 hops, measures 48, and takes 13 s.
- **The root's clocks are still old.** The worst of many consoles misses one or two sweeps. A fifth of the nodes miss an outward one on ragged ground.
- **A ring pays three crossings,** since all news passes the root. A second root opposite, or voters near the root, would save one.
- **A peak on a neck of two rows** is beyond the air, and admission lets it in.
- **A line one relay wide** gains nothing: its story has a median p99 of 17 s, as before.
