# A strip of 41 hops resumed 128 s after a power cut

Incident 22 of seed 9712 is a case of [a power cut before the width is known](early-power-cut-waits-two-minutes.md), which has the test. No answer is wrong. On `8eef35b5` its calm p99 was 9 s.

**Proven.** A debugger printed every width that was saved or loaded in the unchanged run:

| seconds since the first boot | all 600 nodes |
| --- | --- |
| 25 to 37 | save a width of 39 hops |
| 107 to 133 | save 43, 48 and 53, so it would count as known at 269 to 283 s |
| 196 | lose power |
| 201 to 213 | load 53 hops, not known, and start the 150 s again |
| 336 | still do not know it when the next command is accepted |

So nothing was forgotten. But `Width::stretch_at_most()` ignores a width that is not known, and assumed 393 hops. Testimony was awaited for 10 + 4 × 27.2 = 119 s, where 53 hops need 17 s.

Changing only the warm-up removes just those 102 s. These are the simulator's figures, of one run each:

| `warmup_s` | resume time | p99 | calm p99 | cost |
| --- | --- | --- | --- | --- |
| 120, as drawn | 127.9 s | 140.6 s | 99.3 s | 0.82 |
| 300 | 25.6 s | 34.6 s | 5.8 s | 0.79 |

Both runs break promises 4 and 5, so the wait explains neither the cost nor the slow catch-up (20 and 14 s).

**Suspected.** With the consoles at their first places, the field's longest shortest path has 41 hops. The gauge reads more, perhaps because it derives hops from a route's expected frames. Without that late growth the width was due to be known by 187 s, before the cut.
And 53 is past the 50 hops from which every node sends symbols, which may be part of the cost.

**Fix.** Once every console has spoken, the voters assume twice the measured width, which makes that wait 33 s. This incident was not run again.
Merely shortening the 150 s is no cure: with 30 s [a line of 300 hops stayed at 137](../width.md), and too short a wait [loses an accepted command](far-evidence-came-too-late.md).
