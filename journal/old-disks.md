# Old disks, and cards that lose their last seconds

The quorum of seven and the early end of the wait, both chosen below, were [withdrawn](bugs/three-old-disks-fork.md) after they [forked logs](bugs/power-cut-after-shift-change-forks.md).

## The problem

Release 1.0.0 bore two old disks among nine voters, and two stories showed that this was too few. Three voters restored from the morning's backups came up beside four that had
been cut off, made a quorum of seven, and gave index 2 to a second command. And when every relay's card lost its last 3 s in a power cut, 25 of 100 seeds forked, although the
consoles still had every lost command.

No rule is safe in every case. If all that knew of a command are silent or have older disks, the rest cannot tell that from its never having existed. So the aim was to trust disks only
where there is no choice, and then to use every copy that survives.

## The quorum

Throwaway trials on 200 modelled fields of 600, in percent of seeds:

| | 1.0.0: five, and one more for each of two restarted | ask each voter's neighbours whether there was a power cut | five named; or eight; or seven if five have restarted |
| --- | --- | --- | --- |
| stops when half the field restarts and a voter is lost | 0 | 40 | 0 |
| stops in a power cut with two fifths on batteries, and a voter lost | 0 | 14 | 0 |
| forks with three restored, and no other node remembering | 100 | 0 | 0 |
| forks with four or five restored, likewise | 100 | 0 | 100 |

The last was chosen. A stopped order on a fire is the likelier harm, and it is one condition where the second is a mechanism. Its price: with two voters absent and three or four restarted, the order waits.

As first drawn up, the rule asked a mesh of seven or eight for every voter, which 1.0.0 did not. So the extra answer is asked for only where one voter is still to spare.

## Lost seconds

| option | outcome |
| --- | --- |
| wait 10 s for more voters (throwaway trial) | 23 of 100 still fork: every voter has lost the same seconds |
| consoles testify, and the leader waits a fixed 10 s (throwaway trial) | none fork, but the order resumes in 17 to 20 s where it took 6 to 9 |
| treat testimony as an ordinary watermark, and cut where all sources are proven | not built. It needs no void messages before the cut, but one console with an old disk then gives a wrong count, and a silent one costs the others' messages |
| **each source gets its own end, and the wait ends when the evidence is complete** | built. `blackout` resumes in 15.3 to 17.7 s on seeds 1 to 5, against 15.1 to 19.3 s in 1.0.0 |

Testimony is heard as a watermark, so the transport fetches those messages as it would any others, and a source's end is simply how far the leader can prove it. The cost is that
a message can be void before the cut. A tally only counts, so a void message could stand in for a missing one. Every path by which a node learns of such a cut therefore discards them first,
and the view keeps the ends for neighbours that come by checkpoint.

## A drop that everyone forgets

If a view drops a source, delivery goes on past its messages, and then every relay forgets the view, testimony brings those messages back. Some console must know of the drop before it is used.

| option | `console-dies`, p99 on seeds 1 to 5 | mean |
| --- | --- | --- |
| 1.0.0, unsafe | 4.71, 5.02, 3.95, 4.98, 4.80 | 4.69 s |
| a console saves the decision, then announces it (`d621ab9`, "Rebuild the order from testimony after a power cut") | 5.06, 5.24, 4.75, 5.80, 4.61 | 5.09 s |
| **consoles save the proposal while the voters do** (`25489fc`, "Have consoles save the proposal while the voters do") | 4.56, 5.52, 3.98, 5.09, 4.65 | 4.76 s |

The modelled design counted a watermark only in views that its source had saved, and held back the last entries of a forced cut. That was not built: it costs a crossing at every change of view, planned ones too, and
needs a node to be several views ahead of its log while no console is on. Only a drop can differ from what testimony rebuilds.

A saved proposal may never have been chosen. Repeating it is still safe, as repeating any proposal is in Paxos. But an older one could win a race against a newer one that only another console has,
so restarted voters accept nothing before the evidence is in.

## Wrong guesses, and what is left

- Evidence was first judged on all promises. A named voter that promised and then died would have kept the leader from ever collecting it. It is now judged on the highest round.
- With no source there seemed to be nobody to wait for. The fault search (seed 925009) forked a mesh whose relays had forgotten the view that admitted its consoles, so they now wait the whole 10 s.
  View 0 at first did not, since every founding would have paid for it, so cards that lost the founding itself could fork the log. Since bundles list the consoles, it waits too, unless all of them
  ask to join view 0. A founder cannot go by its own record of earlier boots, which its card may have lost as well.
- A console that took a checkpoint discarded its own messages behind it, which could leave a gap in every log. Refusing that checkpoint is no cure, since checkpoints are how a longer log reaches
  the voters in time. The gap is [rebuilt](salvage.md) instead.

## How it is checked

Throwaway models found no violation in up to 12 million states of one forced end, nor in a million seeded schedules. The project's own model uses the real quorum rule. Its largest bounds take three minutes, so the
tests leave them out: 24 million states with two restarts and an old disk, and 17 million with three wipes, both without a violation. 7,000 seeds of the fault search with lost seconds passed.
