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
