# Proofs in a frame that is already full

## The problem

Every unit held the one key, so whoever picked up a relay could open any gate. A proof had to join commands of 180 to 220 bytes without a second frame. Throwaway trials had
ruled out the frame's own header: 8 or 12 bytes from every data frame cut goodput from 27.0 to 25.0 or 21.9, and 16 broke the bound on cost or delay. So the proof is in the body.

| kind of proof | why not, or why |
| --- | --- |
| a signature on every command | 64 bytes make two frames of the usual command |
| one key for all actuators | any of them could forge |
| TESLA's delayed keys | seconds are added to every command |
| **a signature where it is free, and else a MAC for each target** | a long broadcast has none, and its sender is told |

## How long a MAC

Half of the incidents' commands have one target and 176 to 216 bytes. The fields took 9 bytes, which made 225 already. A brief form for this one case takes 6: two bits of head, the
tag's 30, and Exp-Golomb numbers for the target and the wait. With a MAC of 8 bytes, the longest body is still 230.

The first hope was that the MAC could also be the retry tag. It cannot for free. A target does not know the retry key, so it must accept one value for each key that a console can tell apart: a field of
64 bits that tells 2^30 keys apart resists forgery like one of 34. Nor can the tag shrink, since a false match drops a command silently ([retries.md](retries.md)).

The rivals are in `38afa16`, "Prove each command, with trial switches for the MAC's length". They ran on incidents of seeds 1 and 3 with commands of about 200 bytes, 18 with a peak and 12 without.
Cells are the geometric mean of p99 in seconds, and the mean cost. The two halves of the table are two builds.

| MAC, and the longest body | with a peak | without |
| --- | --- | --- |
| no proofs, 225 | 7.07, 0.561 | 4.30, 0.569 (four incidents) |
| 8 bytes in one frame, 230 | 10.98, 0.623; the worst 106 | 5.42, 0.586 (four) |
| 8 bytes, and a signature and two frames past 225 | 7.23, 0.589 | 4.18, 0.594 (four) |
| 4 bytes, 226 | 7.04, 0.564 | 4.16, 0.571 (four) |
| | | |
| 4 bytes, 226 | 6.58, 0.564 | 4.75, 0.581 |
| **5 bytes, 227** | **7.10, 0.575** | **4.76, 0.582** |
| 6 bytes, 228 | 8.34, 0.587 | 5.06, 0.589 |
| 8 bytes, and two frames only in a busy mesh | 7.96, 0.590 | 5.05, 0.600 |

A mix is as long as its longest fragment, so one command in sixteen slows them all. Two frames for those keep the time, but spend nearly all the room under 0.6.

Five bytes were chosen, in `2041d45`, "Give a MAC five bytes, and a fragment 228". A MAC cannot be attacked offline: each guess must reach its target in a frame, and raises an alarm. At the channel's 113 frames a second,
40 bits hold for 300 years, which is near the frame tag's own figure. 32 bits would hold for 14 months, or fail in one three-day incident of 150.

Once long fragments were mixed apart from short ones, the gap narrowed. On those 30 incidents, no proofs gave 5.9 s with 2 runs over 0.6, five bytes 6.6 s with 2, and eight bytes 7.0 s with 5.

## One signature for a pack

| option | why not, or why |
| --- | --- |
| a signature for each command | two 20-byte commands to a frame, where there were eight |
| the log gives each entry the signature and its siblings' hashes | each stands alone, but a 20-byte command is refilled as some 150 bytes |
| **the last entry has the signature, and a check reads the neighbours** | refill, checkpoints and exports know nothing of it. A reader waits while a refill has only part of a pack |

A pack now holds five such commands. Longer packs would share the signature more widely, but take longer to fill:

| a pack's bytes | `size20-100`, p99 on seeds 1 to 3 |
| --- | --- |
| **220** | **2.59, 2.59, 2.52** |
| 440 | 2.85, 3.22, 2.69 |
| 660 | 3.10, 3.80, 3.24 |

Gathering from a backlog of 16 in place of 24, or after a message of two in place of three, gained 0.1 s there and nothing on seven incidents. [The rules](packing.md) stayed.

## Replays

A proof is made before the index is known. A thief could so give a node a false checkpoint, and refill the gap with a true "open" from last week. Stamps must therefore rise, and an entry
with a proof of its own ends its stamp. The rule is applied as an entry joins the prefix, which live, refilled and imported ones all do. A node that meets a breach halts: marking the entry would need the highest stamp
saved and carried by checkpoints, and the thief can halt it anyway.

## Where a mesh's proofs begin

A mesh of 1.0.0 gets its bundles one unit at a time, and its log has entries with no proof.

| from | why not, or why |
| --- | --- |
| an index in the bundles | every command between writing them and reaching the last console would be forged |
| each node's first start with keys | a new console would call the old ones' commands forged, and a wiped node would judge differently |
| **each console's first entry with a proof** | the same at every node that has the log, and a false proof only makes it stricter |

The price is that a console which has sent nothing since can be impersonated with no alarm. Such entries are still not `authenticated`.

## What it cost

`dc0ea14` against `1ab7aaf`, on seeds 201 to 206, and 40 incidents of seed 201.

| case | before | after |
| --- | --- | --- |
| `steady-10`, `steady-30`, `size220-10` | | the same figures: their broadcasts go unsigned |
| `targeted-10` | 1.93 to 2.32 s, cost 0.560 to 0.587 | 1.97 to 2.28 s, 0.558 to 0.588 |
| `size20-100` | 2.46 to 2.50 s, cost 0.09 | 2.49 to 2.85 s and once 5.18, cost 0.09 |
| incidents | median 5.71 s, geometric mean 6.06, worst 12.8; 9 of 26 over 0.6 | 6.17, 6.85, worst 46.1; 10 of 26 |
| a node's share of a core, at ten 200-byte commands a second | 0.77% | 0.79% |
| the same with 20 bytes, so that each of 600 nodes checks each signature | 0.77% | 1.06% |

The 5.18 s was one node that trailed for the load's first six seconds. The 46.1 s was two nodes that trailed for a minute after a restart, while acceptance stayed at 3.5 s. No ARM board was timed.

## Reading a long log

A signature takes 140 microseconds to check, and each read checks again. Exporting 100,000 entries, each with a signature of its own, on 32 cores of which
about 20 were busy (one to three runs each):

| signatures are checked | from a running node | from a stopped one |
| --- | --- | --- |
| on one thread | 18.6 s | 15.5 s |
| on new threads for each batch, with no cap | 8.5 to 10.9 s | 3.0 s |
| **on a pool of eight** | **5.9 to 7.6 s** | **4.1 s** |

A running node sends 16 KiB at a time, which is 25 such entries, so starting threads cost as much as it gained. Larger parts would hold the radio's thread longer.
