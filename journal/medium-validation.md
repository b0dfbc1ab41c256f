# Checking the medium against theory and ns-3

Every result rests on the simulated radio, so it needed checks that do not come from its own rules.
The figures against ns-3 are below, and then those against theory, which are tests.

**Theory.** The textbook ALOHA curves assume endless senders. With 50, the slotted curve at load 2 is 0.276 and not
0.271, which is most of the 0.008 that the test allows. The test therefore uses the finite formulas, and checks those
against the textbook's as well.

**Which layer of ns-3.** With its MAC, ns-3 adds back-offs and headers that Emberline does not have, so a difference
could come from either. Driving the PHY with the very same sends leaves only the radio's rules to differ.

**A failure.** The first version switched a receiving radio straight to sending, and ns-3.37 crashed in
`LrWpanPhy::CheckInterference`. The program now switches the radio off first, which ends the reception, as our medium does.

**What it showed.** Throughput under collisions does not agree: ns-3 received 1.6 times as many frames under pure ALOHA
at load 0.5, and 6 times as many at load 2. The lone-frame trials explain it, since that radio decodes 84% of frames at
0 dB. The medium's rules are the problem as set, and harsher here, so they stay. In the one case where they are kinder,
a strong frame that starts during a weak one under `sinr`, they stay too, and the docs state it.

## Against ns-3

Both media play the same sends, to the microsecond, with frames of 4,256 µs: the longest that IEEE 802.15.4 carries.
The other side is the `lr-wpan` PHY of ns-3.37 with its error model and no MAC. Pairs in `disc` range get 30 dB over
the noise there. Counts are of frames at one listener.

| `disc` trial | offered | sent: ours / ns-3 | received: ours / ns-3 |
| --- | --- | --- | --- |
| one link | 6,338 | all | 6,338 / 6,338 |
| both ends of a link send | 7,788 | all | 2,392 / 2,397 |
| pair in range, sensing | 7,788 | 6,361 / 6,395 | 6,219 / 6,317 |
| 20 in range, sensing, load 1 | 18,942 | 9,896 / 10,014 | 9,078 / 9,543 |
| 20 in range, sensing, load 4 | 65,359 | 16,816 / 17,039 | 12,458 / 14,424 |
| hidden pair, sensing | 7,788 | all | 4,849 / 6,238 |
| 20 in range, load 0.5 | 9,697 | all | 3,778 / 5,981 |
| 20 in range, load 2 | 36,134 | all | 906 / 5,623 |
| 20 in range, slotted, load 1 | 19,517 | all | 7,455 / 10,560 |

| `sinr` trial, 20,000 rounds | received: ours / ns-3 |
| --- | --- |
| lone frame, 7 dB over the noise | 20,000 / 20,000 |
| lone frame, 5 dB | 0 / 20,000 |
| lone frame, 0 dB | 0 / 16,751 |
| lone frame, −3 dB | 0 / 0 |
| 30 dB, overlapped 1 ms later by 20 dB | 20,000 / 20,000 |
| 30 dB, then 27 dB | 0 / 20,000 |
| 20 dB, then 30 dB | 20,000 / 0 |

- **Agreement.** Half duplex costs the same to within 0.3%, and carrier sense lets the same number of frames out to
  within 1.4%.
- **Collisions.** ns-3 models a spread-spectrum radio that still decodes 84% of frames at 0 dB, so the first of two
  equal frames usually survives. Here both are lost. A protocol that relies on capture will look worse here.
- **Weak signals.** Here reception ends sharply at 6 dB, and the scenario's link loss stands in for the grey zone. In
  ns-3 it fades out around 0 dB.
- **A late, strong frame.** ns-3 stays locked to the first frame, and loses both. Here the strong one is received. On
  a modem that cannot switch in mid-frame, `sinr` results are optimistic by that share of overlaps.

The two programs were `bench/medium-validation` (commit 5143f08, "Test the loader and the judge, and the medium against theory and ns-3"; last
in release 1.0.0). They were removed: the radio's rules are fixed, so the answer cannot change, and nothing built them, so they would have rotted.

## Against theory

Stations send full frames at random to one listener, on lossless `disc` links, for 40,000 frame times. Load and
throughput are in frames per frame time. Each cell is measured / theory.

| load | pure ALOHA, 50 senders | slotted ALOHA, 50 senders | carrier sense, 50 senders | hidden pair, sensing |
| --- | --- | --- | --- | --- |
| 0.1 | 0.082 / 0.082 | 0.091 / 0.091 | 0.092 / 0.090 | |
| 0.25 | 0.154 / 0.152 | 0.196 / 0.195 | 0.199 / 0.197 | |
| 0.5 | 0.184 / 0.186 | 0.306 / 0.305 | 0.326 / 0.325 | 0.245 / 0.249 |
| 1 | 0.139 / 0.139 | 0.372 / 0.372 | 0.479 / 0.479 | 0.266 / 0.270 |
| 2 | 0.039 / 0.040 | 0.278 / 0.276 | 0.621 / 0.620 | 0.188 / 0.184 |

The ALOHA curves are G·e^(−2G) and G·e^(−G), corrected for a finite number of senders. The third is non-persistent
CSMA, with the turnaround as its delay. The hidden pair's is two-sender ALOHA: sensing gains it nothing. These are
tests, in `tests/radio/theory_test.cpp`:

```sh
build/release/radio_tests --gtest_filter='Theory.*' --gtest_output=json:theory.json
```
