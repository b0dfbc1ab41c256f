# The table of units

## The problem

Any console should show which units are alive, what their applications say, and what came of each one's last command. A dead gate should show within two minutes. An idle mesh
already sends 0.08 to 0.1 frames a node a second, of the 0.1 that it may, and a flood costs 0.55 frames a node. Receipts go to one console only.

## The options

| option | why not, or why |
| --- | --- |
| neighbours flood a notice when they lose a unit | no notice is not proof of life: the middle of a burnt or cut-off region is never reported. A fire would also flood just when commands need the air |
| a bitmap of the living, merged in every hello | free, but hellos 36 s apart take some three minutes to cross the field, and 6,000 ids do not fit |
| each unit floods its state when it changes | 600 floods at the start, and 600 notices for every node that boots |
| each console floods a digest of its receipts | it dies with the sender, and is wrong where two rosters differ |
| **a census, called only while somebody looks, with states and outcomes by exception** | one mechanism, with evidence for every "heard"; chosen |

The first four were ruled out by arithmetic, and not built. With nobody looking the census adds no bit to any frame: `idle`, `targeted-3` and `targeted-10` on seeds 201 to 203, and 12 incidents of seed 201, gave the same figures before and after.

## Gathering the answers

`emberline-census` on `idle`, seed 1, 600 nodes. Frames are for one census, with no states and with a state at every unit.

| design | frames a node | with states | fault |
| --- | --- | --- | --- |
| every nearer node carries every answer (`fc7d5ce`, "Try a census in which every nearer node carries every answer") | 7.2 | 80 | answers spread sideways through whole rings |
| one parent each, by stop-and-wait, in any clear slot (`9e5bb39`, "Gather the census along a tree, and follow a caller that drives off") | 2.6 | 15 | at 20 and 30 commands a second nine tries in ten failed, and 12 to 20% of the living read as silent |
| **the same in own slots** (`995bbb8`, "Send the census in own slots, with trial settings") | about 3 | not counted apart | none wrongly silent in those two cases, but 10 s slower when idle |

Each of these was found by living units that read as silent:

| cause | share | cure |
| --- | --- | --- |
| the caller drove out of its first hop's range | 3 to 13% | it calls again for three hops, and answers flow to the newer call |
| a node dropped an answer that it had carried before, when it came back on the new way | 2 of 400 | only a repeat of the same batch is dropped |
| leaves of one hub in `weak-spur` own the same slot | 3 of 41 | later tries use other slots too |

At a neck the call is repeated, since one lost frame there leaves everything beyond unasked. That was not measured by itself.

Letting forwarders drop ids that another had named saved nothing measurable. Waiting 1.4 s a level, in place of 1, saved no frames and cost up to 24 s. Spelling each state once in a list cut the first census with states from 154 and 132 s to 76 and 56 s (seeds 201 and 202).

## What it costs

Seeds 201 and 202, with a census every 84 s; it is now every 78 s, so that a unit that dies just after answering shows in time. Two relays die in each run.

| case | frames a node a second, unwatched | watched | first census |
| --- | --- | --- | --- |
| `idle`, one console | 0.138, 0.092 | 0.171, 0.130 | 40, 38 s |
| `idle`, twelve | the same | 0.176, 0.129 | 36 s |
| `steady-10` | 3.44, 3.49 | 3.47, 3.51 | 52, 48 s |
| `steady-30`, seed 201 | 4.29 | 4.33 | 74 s |
| `thousand-10`, `crowded-strip`, seed 201 | | | 142, 138 s |

So a table that is always open takes an idle mesh past 0.1. Half of the tries are lost at 30% loss each way, and no tuning came near the two frames a node that would fit.
Deaths showed after 96 to 118 s. Living units read as silent in no look of most runs, and at worst in 0.8% (`sinr-5`), 2.2% (`idle` with states) and 4.9% (`hilltop`, seed 1).
Twelve consoles that all start to watch 600 units with states fetch them one after another, and after seven minutes about half still lacked them.
