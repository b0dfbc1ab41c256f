# One census for states, identities and links

## The problem

A throwaway probe counted frames by purpose, and hellos by their reason, in each 10 s. The line has 734 nodes and 113 hops, and carries two commands a second. Data and watermarks take about 12 frames a node in that time.

| upkeep on that line, at `b68dc9ea` | frames a node | lasts |
| --- | --- | --- |
| the census of identities, after founding | 45 with 24 consoles, 60 with 48 | 200 s |
| the same, when a new console joins | over 20, and still running when the run ended | |
| the slot plan's survey, at the same time | over 20 | 85 s, or it brings no plan |
| new routes after a late founding or a power cut | 12 to 15 | 50 s |
| settled hellos | 0.3 in each 10 s | |

So settled hellos are no problem, and the gatherings are. The census had three faults on a long field.

- A batch had 64 bytes, to leave a hello room for its links.
- It took the field to be √N hops deep. So three quarters of a line sent at once, in small batches that never merged.
- Three lost tries change the parent, which has usually had the batch. That made copies at every hop, and nothing ended them.

The survey had none of the first and last, and its own tree, codec, sender and beacon. A check of the links was a third gathering, with its own tally of hellos.

## Options

| option | verdict |
| --- | --- |
| The map takes its links from the survey, and both trees stay | On paper. It saves 150 lines, and no frames. The survey also leaves out crowds and followers. |
| The census uses the survey's tree | On paper. That tree gives answers up, and `go-on` counts on a census. IP links carry only riders. |
| Pause the census under load | On paper. It only moves the frames out of the measured time. |
| **The survey is a census of links, which fetches the identities too** | Chosen (`eacb73f4`). [It had been tried](slot-planner.md#the-survey), and lost answers when it dropped copies. |

A long batch now has a frame of its own. Turns follow [the width](width-from-floods.md). An acknowledgement rides with the next batch, and a full batch does not wait for its turn.

**Copies end without loss.** A node forgets an answer that it has passed on, or heard a nearer node carry. Such an answer can come back only by a detour, or because the node has become nearer. So each batch carries the most detours that any of its answers may have taken, and a node forgets what it has passed whenever that count or its place changes.

## Figures

Single runs on tuning seeds. The parts were not measured apart, except as below.

| | before | after |
| --- | --- | --- |
| the line: frames a node for identities and links | 65 to 80 | 14 |
| 600 nodes: a census of identities | 8 frames a node, beside the survey's | 5, and none at founding |
| 600 nodes: checking the links | five to seven minutes | 34 s |
| 600 nodes: the plan comes, after the first boot | 62 s | 67 s |
| the same under a hill | 67 s | 88 s |
| 100 nodes at 20 commands a second, with long states: the median of eight seeds | 83 s | 39 s |

**The price is a later plan under a hill.** The survey's own tree chose parents by their links, and borrowed idle slots.

| 600 nodes: seconds from the call to the last answer | even | hill |
| --- | --- | --- |
| hellos settle at full pace meanwhile | 46 | 64 |
| **they slow down, as before** | 33 | 52 |
| that, and a parent with no queue is preferred, and any node with a second batch retries at once | | 57 |
| that, and such a node retries twice as fast | | about 45 |

The last row stayed, without the choice of parent. Those two were not run apart. The last three runs under the hill lacked two to eight answers, and came before the mend below.

## What failed

- **The first rule for copies lost 29 answers in one row of twelve,** in a model with one-way links. A batch went out by a detour, came back before its acknowledgement did, and was taken for a copy of itself. A batch under way now counts as not passed. Of 1,200 such rows none then lost an answer. In five, answers circled until the time ran out, as they could before.
- **A new console's call ended the survey,** 0.2 s after it, and the plan came two minutes late. A wish for a survey now stands until one is taken.
- **The survey's answers marked units as heard,** so two stories of the census measured 0 s, and passed. The table now ignores a survey.

## Left

- On the line the survey takes 130 to 170 s, since each level has 0.7 s. So its 14 frames, and the plan's 14, fall into the first load. Whether a plan gains anything on a wide field was not measured.
- Along a line one relay wide a call takes 0.45 s a hop, and two consoles' calls can end each other once.
- New routes still cost 12 to 15 hellos a node after a power cut, mostly while the order waits anyway.
