# The simulator's speed

## The problem

The simulator should run 600 nodes at 10 commands a second five times as fast as real time, and ran at three to four
times. Those 120 s hold 400,000 frames, 2.6 million receptions and about a million timers, so a reception and its share
of the rest may cost 9 µs.

The profile is flat: under load no function took over 6%, and the medium and the event queue together under a tenth.
The hosts had no hardware counters, so instructions and misses were counted with Valgrind on smaller fields. A
reception came to about 32,000 instructions and 200 cold cache lines, spread over some fifty functions. On these
hosts a line from memory costs 170 ns alone and 8 ns as one of a stream, and the cache stops helping past about 10 MB.
So about half of the time is spent waiting for memory.

## How options were compared

Runs of one program differ by a fifth on a shared host. Two builds that run at once, pinned to one core, differ by
about 1% from one such pair to the next, so the table uses such pairs, on `steady-10` cut to 40 s of load. Every build had to put
the same bytes on air at the same times and deliver alike. Those that were kept did so in 200 swarm seeds too, and all of them
together in the whole of `steady-10` and 400 seeds.

| option | time under load | outcome |
| --- | --- | --- |
| Bit fields a word at a time, and symbols summed in one library call (`33377a6`) | −11% (side by side, not pinned) | kept |
| A packed list of a decoder's solved columns, so that the 72% of symbols that are no news touch no row; the medium reads all of a frame's receivers ahead | −3% | kept |
| The simulator records where a node's state lies, and prefetches it before each event (`8159142`) | none | removed |
| A node reads all of its hot state before each event, about 340 lines | −3.5% | trimmed |
| The same for about 220 lines, and only before frames and timers (`6ad453d`) | −5% | kept |
| Counting at the frontier without searching the pool, and reading neighbours' lists ahead (`54ff8f0`) | −2%; −5% in the warm-up | kept |
| Prefetching a node's containers so that they arrive during decryption | +2% | dropped |
| Prefetching the first objects of all of a frame's receivers | −1% | dropped |
| Looping over slots outside listeners in the slot game, with smaller listeners | none | dropped |
| Link-time optimisation, at `-O2` or `-O3` | none | dropped |
| `-O2` | +2% | dropped |
| Profile-guided and link-time optimisation | −6% | dropped: every build would take two passes and a training run |
| mimalloc, or a larger thread cache in glibc | −2% | dropped: not worth a dependency or a setting |
| Nettle's CCM in place of OpenSSL's | 0.62 to 0.70 µs a frame for both, with a warm cache | dropped |

Only the options with a commit were committed.

## Two wrong guesses about prefetching

GCC deletes a call to a function that does nothing but prefetch, so the first trial lost most of its instructions.
With that mended the gain was still small, because the processor drops prefetches once its queue of misses is full.
Chasing pointers through 400 cold lines took 33 µs, 14 µs after prefetching them all, and 2.1 µs after really reading them all.
Hence `core/base/preload.h` reads. That needs live pointers, so each part has a `warm_cache()` and there is no stored list.
Reading ahead pays only where most lines will be used: one saved miss is worth about twenty wasted lines.

## The result

On a sandbox that ran nothing else, though its host had other tenants: `emberline sim` on `steady-10`, seed 1, in CPU
seconds, four alternating runs each. The second row is the first with only the kept changes applied, and gives the same report.

| | whole run | less a run of the warm-up alone | times real time under load |
| --- | --- | --- | --- |
| `f50ab5f` | 36.6 (35.9 to 39.9) | 28.9 (26.5 to 31.2) | 4.1 (3.9 to 4.5) |
| with the changes | 30.9 (29.8 to 37.8) | 23.3 (22.4 to 29.3) | 5.1 (4.1 to 5.4) |

The last column charges the 30 quiet seconds at the end to the load. The aim had been to halve the time, and this is a
sixth. A small swarm seed takes about 65 ms, 7% less than before; its nodes fit the cache, and a fifth of its time is the slot game.

The host matters more than the code. A second such trial, of `f50ab5f` against `d270d75` with its protocol changes, fell on a
crowded host: 63.7 s (31.1 to 79.2) against 49.3 s (38.3 to 68.4). The newer build ran at 2.4 to 5.1 times real time under load
there, with a median of 3.1.

## What is left

A node gets an event about every second slot, and its state leaves the cache in between. Handing it several
receptions at once would end that, but any one of them may make it send in the next slot, and the simulator cannot
know which without running it. Running a patch of the field ahead of the rest fails too: a patch loses a hop of width
with each slot, and the field is 17 hops wide. What remains is a smaller node, a percent or two at a time.

## Reading ahead was removed

It gained about 5%, and put a `warm_cache()` into 21 files of the core and into the public `Node`. No field unit needs it, so it went.

## Why it grew after 3.0.0

Three alternating pairs had put `65145115` 2 to 31% above `1efd0f66` in processor time. Callgrind, which load does not move, counts 3.8% more instructions on `scenarios/small` (3,118 and 3,236 million). `perf`, on a short incident of 250 nodes with both builds running at once, counts 6.6% more samples, for as many frames. The rest of that range was probably the host's.

| cause | instructions | samples |
| --- | --- | --- |
| A frame whose tag is masked is opened by sealing it twice, as OpenSSL withholds a message with a wrong tag (`2676cdf4`) | +1.8% | +1.5% |
| `ForkWatch` looks each frame's sender up in a hash table, which misses the cache (`cedf45f4`) | not counted apart | +1.2% |
| The order does more after each event; `Seats::update` is new among its dearest | +0.9% | +0.9% |

No other class gained over 0.4%. Nothing was changed. CCM built on one pass of AES would give the tag and the message together, and the sender's history could lie in the neighbour's record, which every frame reads anyway.
A larger prize is older: `expf` and `exp2f` take 11 to 13% of all time in both builds. `RateEstimator` works out two exponentials for every question, often many times in one instant.
