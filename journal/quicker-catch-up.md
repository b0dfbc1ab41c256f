# Quicker catch-up

## The problem

Release 1.0.0 broke promise 4 in ordinary cases. A relay that restarted under 10 commands a second took 8 to 10 s, a quarter of the field as long, a region
cut off at a peak 21 s, and one cut off for five minutes 54 s. Real commands then made it worse: with its retry tag, a 200-byte command no longer fitted one refill symbol.

## A throwaway trial

It took one relay to 3.4 to 3.9 s, a quarter to 5.9, and the region to 7 to 8, on its own seeds. Median catch-up with each change alone:

| change | relay | quarter | region | kept |
| --- | --- | --- | --- | --- |
| none | 7.0 | 9.0 | 21.5 | |
| ask the time at boot | 6.4 | 7.6 | | yes |
| save the neighbours' boots | 6.6 | 6.4 | | yes |
| a named neighbour answers in any clear slot | 6.8 | 7.9 | 21.2 | no: brief checkpoints name nobody |
| leap once | 6.7 | 8.2 | 20.1 | yes |
| book a short gap under load | 4.8 | 9.6 | | yes |
| refill outbids live symbols | 6.2 | 9.1 | 14.8 | yes, for gaps of up to 300 |

There, making admission yield gained the region nothing, and leaving all to live forwarding cost 0.69 to 0.90 and left the region behind.

## What a trace showed

- A restarted node heard 36 frames a second, and still waited 1.5 to 3 s for its checkpoint. That was three symbols long, neighbours answered different requests with
  different ones, and symbols of two do not add up.
- In a region, the slowest nodes threw away symbols of blocks past the seven that they had asked for, while their neighbours worked on just those.

## Each change

The outside judge's catch-up time in seconds, by seed. One change at a time, against the row marked as its base.

| `cut-long`, seeds 1 to 4 | |
| --- | --- |
| base: only the 7 blocks asked for are kept | 51, 55, 56, 58 |
| **15 are kept** (base for the rest) | **45, 41, 41, 36** |
| **no price for shared refill where live traffic has room** | **37, 32, 37, 33** |
| 12 blocks asked for, later ones weighed nearly as much | 40, 35, 45, 35 |
| later blocks weighed 0.35 or 0.85, not 0.6 | within 2 s of the base |
| clients kept more strictly in step | 45, 42, 52, 42 |
| an overheard symbol counted as 1.5 | 41, 38, 42, 36 |

| `quarter-restarts` | mean | worst |
| --- | --- | --- |
| whole checkpoints, five seeds | 5.0 | 5.5 |
| **brief ones within a view**, six seeds | 4.6 | 5.1 |
| **and any neighbour may answer**, with two spares | 4.2 | 4.9 |
| brief, and overheard requests put ours off for a quarter as long, four seeds | 4.9 | 5.7 |

Brief checkpoints first made one restart in 42 take 5.6 s. The node had learnt of a new view, but its commit point lay in the one before, so every brief answer was useless to it.
It now asks for a whole one until its commit point has passed the view's start.

Without booking under load, `churn` takes 5.9 to 7.2 s against 4.0 to 4.5, but the others' p99 is 1.9 to 2.2 s against 3.0 to 3.3. Catch-up is a promise, so booking stays.

Random slots in empty air mended the fault search's slow seeds, where a pocket hung on one bridge that owned one slot in 32: seed 11283 went from 1.4 entries a second to recovery in 75 s.
A node that hears poorly no longer books or outbids, which took the others' p99 in `half-deaf` from 2.6 to 6.7 s down to 2.0.

## One frame for 225 bytes

An entry's head and a length byte take 11 bytes, and a refill packet's own fields up to 17, so a body of 225 cannot fit. These were worked out, and only the last built:

| option | |
| --- | --- |
| factors derived from a seed | saves 6 bytes, but not for a node that passes on what it has not solved, which is what makes a region quick |
| factors over GF(2) | fits, with no room for a rider, and needs about 1.6 more symbols a block |
| a stamp as a distance from the entry before | a node that has an entry but not the one before could not cancel it from a mix |
| **slices as long as the frame allows, and short symbols share a packet** | bodies of up to 211 bytes take one frame. A block of 225-byte bodies takes 18 frames, not 32, and short commands go six to a frame |

## What failed: `cut-at-peak`

The target of 8 s is missed on most seeds. The region lacks 110 to 230 entries at the heal, the air carries about 30 a second, and the first symbol comes after a second, so on some seeds the floor
is itself over 8 s. The slowest nodes got 17 to 22 new symbols a second, out of 45 frames heard.

| seeds 1 to 4 | catch-up | bystanders' p99 |
| --- | --- | --- |
| refill outbids live symbols | 11, 17, 5.6, 11 | 20, 13, 13, 10 |
| it never does | 12, 15, 13, 13 | 13, 4.6, 12, 4.1 |
| a node with a gap gives live traffic one slot in seven | 13, 15, 5.7, 16 | 18, 14, 13, 15 |
| a node with a gap does not slow admission | 9.6, 20, 5.8, 11 | 19, 13, 13, 10 |
| both, with one slot in 31 | 8.9, 18, 6.0, 14 | 18, 12, 13, 20 |

Priority gains nothing: a region that neglects live traffic leaps again, and its gap grows as fast as it closes. The bystanders' 12 s in the second row are seeds on which consoles were cut off with the region.

Outbidding was first kept only for gaps of up to 140, which can close within the promise's 5 s (`edb8245`). On the finished transport, seeds 1 to 3 and 101 to 103 then gave:

| | catch-up | bystanders' p99 |
| --- | --- | --- |
| gaps of up to 140 outbid | 15 to 31 | 3.7 to 13 |
| and longer ones get one slot in three at any load | 13 to 24 | 4.2 to 12 |
| and longer ones bid at half the weight | 14 to 29 | 3.8 to 14 |
| **gaps of up to 300 outbid** | 12 to 20 | 6.1 to 17 |

Catch-up is the promise, so the last was chosen. It is slower than in the first table, and the cause was not traced.

## What failed: reporting at each new layer

On one field with hilltops and long commands, a relay took 61 s for 78 commands. A guess was that servers went on with a layer that it had finished. Reporting at once when a block begins a layer
took that run to 45 s, and over 18 other incidents with faults made four quicker and four slower. It was dropped, and that relay's cause is not known.

## Layers without a round trip

Traces of ten incidents with a cut or a mass restart showed nodes that heard twice as many refill frames as they lacked entries, and still waited. A block's next layer could begin only
once the last was solved and reported, and nearly every block of 180 to 220-byte commands has two. Each layer now has its own decoder, and a server moves on when its own estimate runs out.
The other rows are throwaway trials on top of that. Figures are geometric means of the catch-up time.

| | ten incidents | `quarter-restarts`, six seeds |
| --- | --- | --- |
| a layer at a time | 4.51 s | 4.53 s |
| **servers move on unasked** | 4.11 s | the same: its commands have one layer |
| and a node with a short gap reports every 0.3 s, whatever rides | 4.83 s | 4.48 s |
| and an overheard symbol counts as 0.6 | 4.98 s | 4.53 s |
| or refill bids three times as high | 4.84 s | 4.62 s |

The guess that servers fall silent for want of reports was wrong. More reports and more symbols both lose, so what limits a mass catch-up is the air itself.

## Each mechanism taken out

One at a time, in throwaway trials at `7cdb287`: geometric means over seeds 2 to 4 of `churn`, `quarter-restarts`, `quarter-replaced`, `heal-region`, `cut-at-peak` and `cut-long`. A row names only the cases that moved by more than their noise.

| taken out | catch-up, with and without it | outcome |
| --- | --- | --- |
| booking | `churn` 3.4 and 5.4 s | kept. It costs the others 1.5 s of p99 |
| clients that lead count for less | `cut-long` 39 and 54 s; two seeds of `quarter-replaced` never finish | kept |
| a long wait for messages counts as a cut | `cut-at-peak` 15.7 and 20.0 s, but `heal-region` 2.8 and 2.0 s | kept |
| who else owns this slot at the listener | `churn` 3.4 and 3.8 s; `cut-at-peak` 15.7 and 17.1 s | kept |
| no live frames while asking for a checkpoint | `churn` 3.4 and 3.7 s; `quarter-restarts` 4.6 and 4.8 s | kept |
| short gaps go first where there is room | `heal-region` 2.8 and 3.1 s | kept |
| the price of shared refill | none; `quarter-replaced` costs 0.786 and 0.806 | kept |
| waiting for a neighbour that wants the same | none | kept: without it a quiet region sends too many requests, which a test shows |
| a weaker claim in the first 30 s after a boot | none | deleted |
| luck in a server's choice of block | none | deleted |
| a leap 2 s after a short silence | none, nor in `asleep-peak`, `fades-3` or nine incidents with a cut | deleted |
