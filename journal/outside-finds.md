# Eight faults that other projects met first

Each came from another project's public failure, and was then reproduced on 65145115. All but the alert's tests were seen to fail on that build.

| fault | cure | rejected |
| --- | --- | --- |
| Two TAK servers showed 5 and 1 of 24 units. | Events have no XML declaration. | TAK's own description of its protocol asks for a declaration before each event, and for nothing after it. One of the two servers loses events whenever a read has two declarations, with or without line ends. The official server was not tried. |
| The bridge said `online`, and swallowed commands, at a broker that changed topics. | The client refuses any topic that it did not subscribe to, before it acknowledges the message. | Subscription identifiers would let the bridge work there, but its users' clients would still see other topics than the manual's. |
| `plan` forecast 2 s for a field that takes 32. | It simulates the site. | See below. |
| A data folder in memory lost a confirmed command. | A node off the medium refuses tmpfs, ramfs, zram, a RAM disk, and an overlay whose writes go to one or are never synced. | Refusing every overlay would stop containers. Reading `upperdir` alone misses an overlay that became the root, whose layers are out of sight. An overlay passes `FIEMAP` on to its upper layer, and tmpfs has no answer, so that shows it. It also refuses an overlay on a file system with no `FIEMAP`, such as ZFS. zram and RAM disks have no test. |
| A probe left a serial line at 9,600 baud for good. | The line's modes are compared once a second, and it is opened again if they differ. | `TIOCEXCL` does not bind root, as which such probes run. |
| A modem's echo hid a cut. | The port drops the last 16 own frames, for every radio. | The core cannot drop its own id, since that is how it finds a twin. |
| `plan` passed a gate that was moved in X and Y alone. | The two pairs must agree within 25 m, directly if both are degrees, and otherwise after a fit of shift, turn and scale, with 1.5% for the projection. | An affine fit would absorb the one moved unit of a small or straight site. |
| A slow mesh fired `EmberlineCommandsSlow`. | Rules and buckets are multiplied by the slow-down. | With fixed buckets, the last ends at 300 s, so no quantile could reach the 640 s of a slow-down of 64. |

## The forecast

The old one was a line fitted to even fields, with one rate for every neck. Any better formula would need fitting again after each change on the air.

Three runs go side by side, at 1, 10 and 40 commands a second, for 15 s and 0.3 s a hop. On 600 nodes that took 2 minutes on a busy machine, and 5 of processor time. About two thirds of a run is its warm-up. The old answer was instant, so `--no-forecast` keeps the check of the geometry quick.

The report's goodput gave 42 a second for an offer of 40, since it leaves out the first third of a load. The forecast counts what arrived during the whole load, which errs low.

The first form gave a wait whenever its own run kept up. Two camps of 50 that carried 9 a second got 5 s at ten a second, and a longer run took 29. So a wait is now given only for a load that the site carries 1.2 times over.
The new test had asked that a site with no forecast queue up at ten a second, and failed after that change, on a run of 5.9 s. It now asks that such a site queue up at fifteen.
