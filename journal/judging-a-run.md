# Judging a run

Every figure and verdict must mean the same for the simulator, the process cluster and a record on disk, and must not
rest on anything the protocol says about itself. The definitions leave four things open.

## Which nodes "stayed connected"

| reading | what goes wrong |
| --- | --- |
| connected for the whole run | In `blackout` all 600 nodes lose power, so no node counts and no command has a time. |
| connected from the submit to the run's end | The same for the 40 s before that blackout. A slow node also drops out of every earlier figure once it is due to fail. |
| **connected from the submit until it delivers, or until the end if it never does** | Chosen. |

The chosen set contains both others, so its everywhere time is never shorter than theirs. A paused node counts as not
up; otherwise the p99 of `console-dies` would be the length of its 10 s pause. A full disk disconnects nobody, since the
definition does not list it, so a run whose disks stay full fails although it gives no wrong answer. The report keeps
`safe` and `complete` apart for that reason.

## When links come and go

Sampling positions every 100 ms would take 6,300 searches of the graph for `steady-60`, and could miss a short gap.
That was estimated, not built. Nodes move in straight lines, so each pair's crossing of its range is a root of a
quadratic, and the graph is searched only at those times. That takes under 0.2 s for `steady-60`. A test compares the
result with plain distances at 40,000 random moments. Pieces are strongly connected components, because measured links
can be one-way.

## Which command an entry is

A command has no id on air. Matching by the payload's hash alone fails for short payloads: 20 one-byte commands from a
console already contain a repeat half the time. Matching by stamp alone fails when a console restamps, reuses a stamp
after a rollback, or dies before it tells its client the stamp. So the recorder matches console, stamp and hash
together, and gives what is left to the console's unmatched commands of the same bytes, in their order. Entries that
fit nothing keep the nearest name, so that a duplicate or an altered payload shows as one and is not explained away.

Names are final only at the run's end, so the recorder keeps deliveries in memory, at 24 bytes each. Writing each row at
once would need the stamp to be known before the first delivery, which the cluster's separate streams do not promise.

## One pass or two

Catch-up needs the highest index that any node had at each heal, and a record orders rows only within a node. The judge
therefore reads the deliveries twice if anything healed, and keeps state only for each command, node and heal. On a
made-up record of 3.2 million deliveries with one heal, `emberline check` took 3.1 s of processor time and 12 MB; about
two thirds of that is parsing CSV.

Cost ends at the last delivery, which is known only at the end. Sums by the second would be wrong by up to a second's
frames, and a row for every frame is large. `airtime.csv` has sums, with one of them split at the last delivery, so the
figure is exact with or without `--frames`.
