# The safe way to read

**The problem.** The API let a reader leave safety out. A plain 200-byte broadcast read `applies` with no proof, on real processes and every time. A reader that resumed by `mesh` and `from` skipped entries unawares once its unit was emptied after a split, and a condition could rest on a given-up entry. The daemon, the simulator and exports each assembled an entry's meaning from five calls, and only the daemon added a wait for the time, which no simulation ran.

**One judge.** `service::Judge::read` gives a `Delivery` or a reason to wait. The signature check stays outside it, as a value that any thread can run, since it can take a small board longer than its radio waits.

## Unproven entries

| option | result |
| --- | --- |
| Sign every broadcast. | Rejected on the figures of an earlier, throwaway trial: a cost of 0.80, and 16.8 commands a second. |
| Keep `applies`, and tell readers to check `authenticated`. | That was the bug. |
| A verdict, `unproven`. | Chosen. No bytes on the air or on disk. |
| The same, but entries that an earlier release delivered keep `applies`, so that their exports do not change. | Built (`Finding::judged_earlier`, in the commit "Judge an entry in one place"), then deleted. It took a record, an upgraded node and a refilled one disagreed, and the manual's one rule was false on old entries. |

The price was underestimated: a verdict is no longer alike at all nodes. A command with MACs reads `applies` at its targets and `unproven` elsewhere, even at its sender. The audit's "one order", an upgrade test and two stories failed on that. They now compare the rest of the verdict, and check that `applies` is always authenticated. The old hand-off example would take an inherited sector for free, so the changelog tells users to replace it.

## Bare indexes

Deleting `from` would have broken every client, for a fault that needs a split. So an index stays good wherever it can name one entry only. Where is the point of a `go-on`?

- *The log's length where the order took effect* is too late. It includes commands that only the survivors put in order.
- *A field in every checkpoint* would be exact at a refilled node too, for bytes on the air. Not built.
- *What this node had delivered when it learnt of the order* was stable, so both sides have it. Chosen: one small record, only after a `go-on`. A node that refills later takes only index 0, which refuses too much and never too little.

Two things were missed at first. Our own clients used bare indexes to begin with, so the page's log, the cluster's follower and `revoke`'s read of the log would all have stopped after a `go-on`; a search for `from=` found them, and no test. And an index can be *ahead* of an emptied node that has yet to learn of the order, so followers and held conditions are checked again when the log gets there.

## The inbox

It is the log's filter for this unit, less all that does not apply. A bounded read ends with a line of its own, since Python's line iterator takes a cut for the end. `/v1/log` has no such line: every client takes each of its lines for an entry.
An inbox alone is not enough for a gate. A "close" that the node cannot judge must still bar an earlier "open", and its sender waits for an answer. So the end line names the newest such entry, and `emberline act` then reads the log.

Playing a swap on real processes showed that the old unit's inbox went on giving it the commands for its replacement. It now ends at the index where the unit loses its id.

**Cost.** The cursor adds 47 bytes to an entry's line of about 520 over HTTP, and a byte for each further digit of its index.
