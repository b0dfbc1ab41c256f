# Tests for the bugs that stay open

Each kind of known issue has a story in `tests/sim/open_bugs_*_test.cpp` or a test in `tests/e2e/test_open_bugs.py`. It states the promise, and is strictly
expected to fail. Any change reshuffles the simulator's runs, so each story was played on three seeds, and kept only if all missed by a wide margin.

## What did not show

- **Relaying a restarted node's traffic late** was said to make entries look younger there. It does not: the mesh believes no frame from the past, so nobody hears
  that node ask for the time, and it never trusts its own. `StrangerStory.NoAgeIsTooSmallAtANodeThatHearsEverythingLate` now keeps that. What remains is that a
  hello names a boot by 16 bits, so a recorded one fits one later boot in 65,536.
- **The peak for a minute at 40% loss** is carried on an even field of 256, with a p99 of 2.0 to 2.6 s.
- **A zone of 588** confirmed in 62 to 71 s, where "about a minute" is stated. That is too near for a strict test, and the run is dear.
- **A power cut at five commands a second** is over in 5.7 to 8.5 s. At 20 a second, on a field 15 hops long, it takes 28 to 33 s, so the story has that load.

## What was worse than recorded

At 40% loss, 30 commands a second across one relay do not merely queue: in two runs of three, next to none got everywhere while the load lasted.

## A mean that stood in for a limit

`CollectionStory.AnUrgentCommandDoesNotWaitForCompany` asked for under 3 s on seed 1, and for a while only of the mean of three seeds, which lets seed 1 miss. It now asks for both.
Of seeds 1 to 13, two miss (3.1 and 3.5 s), so the known issue stays.

## Checks that printed a pass

`emberline check`, the benchmark and the audit now call every catch-up of over 5 s and every cost of over 0.6 a miss. The audit no longer takes any earlier change of
a console's disk as a cause to drop a command. The first narrowing went too far, and failed 2 runs of 12: a console that restarts while its new disk is still behind
the log gives up even urgent commands with no expiry, and says so. That is now a stated cause.
