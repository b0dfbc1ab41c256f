# Fields of 50 to 300 hops

[Batons](batons.md) have since replaced the collections of this page.

## The problem

Fixed times assumed about 20 hops. A line of 113 took 21 to 26 s, and on one of 80 [an accepted command was lost](bugs/far-evidence-came-too-late.md). [The design](../docs/maintainers/forwarding.md#wide-fields) is in the manual.

The lines are four rows wide, with 12 consoles of which the k-th sends a share of 1/k, at 30% loss. `line50_2` is 50 km at two commands a second. Trials are single runs of seed 1, whose p99 varies by about 2 s.
The losing variants were throwaway switches, and no commit has them.

## What to measure

| option | verdict |
| --- | --- |
| The age of floods on arrival | Not built. A queue or a cut looks like width, and nothing is known before the first command. |
| Each node's own farthest distance, as in an earlier trial | It is gone after a power cut, when it matters most, and a dead unit inflates it. |
| A notice that fades with mesh time | Not built. A console that ran through a night's power cut would erase it on return. |
| **The greatest of all, in a notice and on disk** | Usual fields have no notice. |

Wrong guesses:

- The first distance that is heard is not the true one. A field of 15 hops read 27 and 35 for some seconds, so a first reading counts only after 8 s.
- With "known" after about 30 s without growth, a line of 300 hops stayed at 137. It now takes 150 s.
- Saving only a known width lost it in an early power cut, and that line then settled for 43.

The price: a new mesh of over 32 nodes with a console switched off is founded after up to a minute, not 25 s. If one of its first nine founders is off too, that is up to 135 s.

## Light load

On `line50_2`:

| step | p99 s | cost | of that, unicasts |
| --- | --- | --- | --- |
| before | 20.8 | 1.43 | 0.34 |
| scaled times, no moves, and collections on a beat, in time that lags | 19.6 | 1.09 | 0.13 |
| that, and a forwarder repeats while one ahead is probably lacking | 15.6 | 0.71 | |
| **that step replaced: every node sends symbols** (`8afcc49d`) | 11.7 | 0.73 | 0.09 |

With the lag a collection takes 1.2 s, and the flood is the limit. It crosses in 3.3 s where it does not stall. Seconds until a message is everywhere, over the first 45 s:

| at a flood's front | median | worst |
| --- | --- | --- |
| nothing new | 8.7 | 16.8 |
| up to five repeats into silence | 5.2 | 9.6 |
| repeats until the doubt is under 25%, 10%, 3% | 5.4, 4.5, 4.3 | 9.5, 7.3, 7.0 |
| **every node sends** | 6.3 | 9.2 |

Repeats flood faster, but gave no clearly better p99 (11.6 and 13.9 s against 12.5), and moderate load needs the last row anyway. No collections at all took 42 s.

## Ten a second

| on `line50_10` | p99 s | cost |
| --- | --- | --- |
| before | 26.3 | 0.92 |
| admission discounts what is under way | 20.4 | 0.84 |
| that, with lanes; with collections | 24.9; 27.5 | 1.24; 1.24 |
| never heavy | 20.4 | 0.56 |
| always heavy | 8.6 | 1.13 |
| heavy, with a price; with 60% of the other relays' slots | 21 or more; 13.0 | 0.6 to 0.9; 0.96 |
| **not heavy, and every node sends at the usual price** | 9.5 | 0.59 |

Mixed generations were the suspect, and mixing fewer gained nothing or stopped the order. The two forwarders abreast simply have too few slots.

## 300 hops

A line two nodes wide, at half a command a second, delivered 97 of 117 and dropped a live console. One late collection had ended all later ones, since the oldest message was then always too old.
Keeping them going, with a lower ceiling on the price of watermarks, delivered all with a p99 of 212 s. Saying no hello for a new middle voter too gave 63 s, on an earlier base. That did nothing for the ring (18.3 and 21.0 s).

## Thin lines

- A census called the last 10 of 150 silent, since their answers trailed by over 20 s. Its quiet time now grows with the width. It then lost 43, probably to a detour towards the line's end, so a node between necks now detours later.
- When all had leapt over one entry, requests for it backed off to 20 s at each hop. In a wide field they now stay at 2 s for ten minutes. With both cures those stories passed on ten seeds.
- A zone of 500 on the line of 50 km left the longest stall at 6.1 s, against 5.7 without. It was confirmed in 65 s.

## Fresh seeds

Bands four nodes wide, with 12 standing consoles, from two minutes after the first boot. The figures are of `57ab73f0`, on seed 41 and, where there are two, 42. Nothing was tuned on those. Every command arrived everywhere, and `!` marks a miss.

| field | p99 s | cost | required |
| --- | --- | --- | --- |
| a line of 113 hops, 2 a second | !26.1, 11.8 | !1.00, !0.84 | 14 s, 0.8 |
| that at 10 a second | 12.6, 14.0 | 0.61, 0.60 | 16 s, 0.8 |
| that at 2, with every console linked | !5.5 | 1.20 | 5 s |
| a ring of 114 hops, 2 a second | !19.9 | !1.21 | 16 s, 0.75 |
| a line of 226 hops, 2 a second | !56.9 | 2.08 | 35 s |

[Later figures](against-the-last-release.md#rows-that-did-not) have three seeds. These meet the target only at ten a second. They are of one or two seeds, with no runs of the old version beside them.
At light load they are worse than the tuning seed's, where the line of 226 hops took 29 s with repeats at the front. Whether that is the seed, the dropped repeats or the slot plan, which came in between, was not traced.

## Left

- The ring misses. Its hub is a whole crossing from the farthest console, and its first minutes spend 0.14 on hellos for new routes.
- A node that misses a load's last outcome can wait for the whole allowance. That is the suspected cause of a p99 of 16.7 s beside a p90 of 8.1.
- Round fields of over 50 hops, cuts, fires and moving consoles were not tried. Nor do the default expiry, the 10 s of `catch_up`, the idle pulse's checks or a handed-on receipt's 14 s follow the width.
