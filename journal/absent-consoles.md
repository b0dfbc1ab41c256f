# Dropping a dead console quickly

Every console's clock is waited for, so a death stops the order until the voters drop it. On 600 nodes, traced at `6f80804c`:

| leg | 10 commands a second | 1 a second |
| --- | --- | --- |
| until the first voter freezes | 3 to 5.3 s | 4.7 to 10 s |
| from then to the decision | 1.1 to 1.5 s | 2.6 to 8 s, since the voters' patience differs |
| the first vote of the next view | 0.5 to 0.7 s | 0.6 to 1 s |
| frames for some 20 flooded notices | 3,300 | 3,200 |

Noticing is most of it. A voter sees a clock through 10 hops of thrift, and must allow for all of that. A neighbour expects a frame every 0.28 s.

Nodes at the rim of a cut were witnesses too, [until their false reports ended that](slack.md).

## What was built, and what each part gains

Single runs on tuning seeds, with four deaths each at 10 a second. The first four parts are in `c227326d`, and the rest in `d29e6a9d`.

| part | without | with |
| --- | --- | --- |
| neighbours challenge, and report: from the death to the first freeze | 3 to 5.3 s | 1.2 to 2.4 s |
| reports, proposals and decisions borrow slots: stall | 1.4 to 1.9 s | 1.1 to 1.5 s |
| votes go only to their leader: frames | 3,400 | 2,000, and 1,600 with longer hops. It costs about 0.1 s |
| the decision orders the commands that waited | | one vote less, of 0.5 to 0.9 s. Read from traces, not run alone |
| in full air, votes are flooded after all: stall at 30 a second, six deaths | 1.8 to 2.8 s | 1.2 to 2.1 s, for 0.004 more cost |
| admission takes the stall for no queue: longest wait for a stamp in `cut-at-peak` | 5.4, 6.3, 10.9 s | 0.6, 0.6, 2.2 s |
| a console that lags does not ask to join: bystanders' p99 and cost there | 17.0, 15.6 s; 0.591, 0.675 | 14.1, 12.4 s; 0.573, 0.625 |

The change to admission lets nodes at the rim fall further behind. By itself it moved the bystanders' p99 from 14, 18 and 13 s to 28, 15 and 12.
Two small changes showed no clear gain alone: a borrowed frame in full air pays no debt, and a vote's last tries wait for the node's own slots.

## Result

Seeds 7301 to 7303, by the outside judge, `6f80804c` against `d29e6a9d`. Other changes lie between, to refill above all. Starred costs are by the product's own report.

| seconds | before | after | cost after | required |
| --- | --- | --- | --- | --- |
| `console-dies`, stall | 4.2, 4.3, 3.7 | 1.7, 2.0, 1.6 | 0.570, 0.571, 0.571* | 2.2 |
| two deaths in peaks of 30 a second, stall | not run | 2.21, 2.20, 2.09 | 0.488, 0.488, 0.531* | |
| two deaths at 3 a second, stall | 6.7, 7.6, 6.1 | 3.5, 3.5, 2.7 | not recorded | 4 |
| two deaths at 1 a second, stall | 13.1, 12.0, 9.3 | 6.2, 5.3, 5.8 | not recorded, 0.622, 0.616; before, 0.725, 0.678 | 4: missed |
| `cut-at-peak`, bystanders' p99 | 8.3, 6.6, 10.3 | 7.2, 6.6, 11.7 | 0.588, 0.583, 0.526 | 6: missed |
| `heal-region`, bystanders' p99 | 12.7, 10.0, 3.0 | 13.1, 11.4, 7.0 | 0.594, 0.601, 0.580* | 5: missed |

`heal-region` is worse on all three seeds. On the last it is one node, without which the p99 is 3.4 s. That was not traced, so it is not known which change caused it.

On 156 real processes at 10 a second, the longest stall of a run with one death was 1.4 s, at a cost of 0.612.

**The bystanders gained nothing on fresh seeds,** though the tuning seeds of `cut-at-peak` had gone from 13 to 33 s down to 7 to 11. What is left, as traced on those:

- At light load nobody expects a clock until the next collection, so its wait comes first. A beacon from each console would cost an estimated 0.02, and not help the worst case. It was not built.
- A cut is noticed only 1 to 5 s after it, since few nodes at its rim can tell, and their reports need a longer wait for a denial. At a peak Paxos then takes 2 to 3 s.
- The judge counts a console that stands inside the cut region as a bystander. It is cut off for the whole 6 s of `heal-region`, which no design can bring under 5.
- Nodes at the rim lose half their suppliers, and the healed region then drowns the rest.

## What failed

- **Challenges bred challenges at a post of twelve.** They took the consoles' only slots: 22,000 inquiries, 12 live consoles dropped, p99 22 s and cost 0.88 in one incident. An earlier trial had dropped consoles at posts too.
  Patience that grows with each false alarm, and no borrowing at posts, left 7 false reports and one drop in two incidents. With 1.1 s more patience there, none was dropped. So a death at a large post still stalls for over 3 s.
- **Two nodes that a console had driven away from** seconded each other. A report now needs two other challengers late in the inquiry, and answers pass on the age of what they heard.
- **Whole frames were too coarse a distance.** Nodes along a rim answered each other, or nobody answered a false alarm.
- **Quicker reports dropped only some of a cut's consoles,** and the order stood 5 to 7 s longer for the rest. The leader now waits for every standing report, and drops the sources that fell silent with them.
- **Slowing admission less,** by a factor on its backlog, gained nothing. The time waited was what held it shut.

The final rules dropped no live console in four tuning incidents, with posts, strips and bursty links. One report was false, and denied. Hills were run only with an earlier version, and had no report. Fresh incidents were not counted.
In one `cut-at-peak` run of three, the voters' own patience still drops a live console at the rim after the heal.
