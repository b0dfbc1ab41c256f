# Tooling

## CLI11 behind a small interface

The one file that includes CLI11 takes 15 s to compile at `-O3`; a subcommand's file without it takes 5 s. With a file for each
subcommand, the first build on two cores would pay that difference a dozen times. So subcommands declare options through
`cli/frame/command.h`. It also converts numbers itself, because CLI11 2.1 reads `010` as eight.

## Clang 19 for linting and fuzzing

Debian 12's default Clang 14 gave 10 errors on a four-line file that pipes a map through `std::views`; clang-tidy 19, also in
Debian 12, gave none. The choice was a second compiler version or no views. clang-format stays at 14.

## ESLint from Debian

Debian's ESLint 6 cannot parse `?.` or `??`. A current one would need npm and a lock file for three small pages, and would be
the only dependency from outside Debian. The pages do without the two operators.

## CPack for the packages

A `debian/` folder with debhelper would build everything a second time in its own tree. CPack packs the build that was just
tested, in a few seconds, so the test suite can unpack and run the real packages every time. The price is three short maintainer
scripts that debhelper would have generated, and no source package.

## The width of a plan

A search from every node is 65,535 searches for the largest plan. Each search bounds every other node's greatest distance, so
most never need their own; the answer stays exact, and a property test compares it with the obvious method.

| plan | CPU time |
| --- | --- |
| 600 nodes | under 0.01 s |
| 6,000 nodes | 0.07 s |
| 65,535 nodes, `hex` | 5.7 s |
| a ring of 10,000, where the bounds rule nothing out | 1.0 s |
| 2,000 in one yard, at the limit on links | 3.9 s |

## Build time

CI took 35 minutes, and a full build about 3,900 s of CPU, most of it in library headers that every file reads again.

| build | CPU time |
| --- | --- |
| `-O3` | 3,900 s |
| precompiled headers and `-O1`, not measured apart | 2,100 s |
| the same with Clang 19 | no better |
| the core in a second checkout, from ccache | 3 s on the clock |

Unity builds were not tried: nearly every file has an unnamed namespace, and their constants share names. Releases stay at `-O3`.

## Overlapping the steps

The C++ tests take 1,900 s of CPU and never wait. The process tests mostly wait, but suffer when they get no core at once. So they run side by side, and all else runs under `nice`.
The two presets' process tests still take turns. The quick check leaves out a list of slow tests rather than naming quick ones, so that a new test is in it unless someone says otherwise.

## One warm-up for many cases

`emberline-cases` forks the simulator after the warm-up. Five cases took 385 s of CPU in place of 523, and their records were the same byte for byte.

## No idle cores, and nothing checked twice

CI took 2,131 s of 32 cores. Of the 1,278 s of the release's CTest, about 1,000 went on the seeded stories: each booked eight cores, so CTest ran them last, and a story's quick seeds waited for its slowest.

On a busy machine the simulated stories take about 2,800 CPU-s, and the seeded ones 1,400 for each of eight seeds. So 32 cores need 440 s at best. The longest single test takes 146 s. A cold release build takes 4,900 CPU-s, of which linking is under 15, so a quicker linker was not tried.

| change | why |
| --- | --- |
| A test for each seed, whose figures pass through a file to the story's own test | No core is booked and idle. CTest runs what others wait for first. |
| `tests/slow.txt` is in order, and gives CTest and pytest their costs | A fresh build knows no times. |
| pytest hands out tests one by one (`loadgroup`), to five workers for eight cores | Debian's xdist 3.1 otherwise deals runs of neighbouring tests, and cannot take them back. |
| The two presets run side by side, and only their real-time tests take turns, by a lock | The sanitized build and both CTests used to wait for tests that mostly sleep. |
| `scripts/check-sources` remembers what passed clang-tidy and the ARM check | Linting a change of 20 files again took 8 s for 43. The key is the text, since preprocessing drops `NOLINT`. |

What each gains by itself in a whole run was not measured: that needs an idle machine.

The checkout's path is in a generated header that five sources include. As a flag it kept ccache from sharing any test between checkouts, about 2,100 CPU-s in the release alone.

## The real-time tests come last, and alone

Three submissions of four were refused by tests that run in real time. They had run beside the stories, the linters and the fuzzers, which each take all cores. `nice` guards neither memory nor the disk's syncs, and only 200 characters of each failure were kept.

| option | verdict |
| --- | --- |
| Everything in stages, with a barrier after each | Not built: each stage ends with idle cores. |
| Both presets' stories at once | Known to make the longest sanitized stories run out of time. |
| One chain of builds and stories, with the linters at `nice` 19 in its gaps, and a lock that the Python tests wait for | Chosen. The fuzzers are not niced, since a starved input would pass for one that hangs. |

Both presets' Python tests then run together, with 20 and 24 workers on 32 cores: they mostly wait, and a worker of the release takes about 0.22 of a core. The 269 that never run the program run only once. Tests that run it without a node still run twice, as the sanitizers watch its parsers.
