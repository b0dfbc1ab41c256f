# Doors, consoles on hills, and admission on weak links

Figures are the simulator's own, one run a seed. Times are p99 unless said.

## The problem

Three plain layouts stalled with no fault: a yard of 60 with a road out of it, gates whose one neighbour stands in a crowd of 70, and two consoles that reach four times as far as the rest.
The rivals below are in c96004c5, "Trial: doors, consoles on hills, admission floors", and 26db2c6c, "Trial: a window, a lower weight of lateness and a slow start on weak links".

| seeds not tuned on | before | after |
| --- | --- | --- |
| yard, 8 seeds | 2.8 to 5.5 s, but one 40 s and one never | 1.7 to 3.4 s |
| gates, confirmed, 6 seeds | 35 to 64 s | 4 to 5 s, but 16 and 17 s on two |
| gates, everywhere | 1.3 to 2.5 s, but 26 and 75 s on two | 3.7 to 5.2 s, but 18 and 19 s on two |
| high consoles | 57 s and never, on 2 seeds | 2.1 to 5.3 s on 4 seeds |

Other changes lie between those columns, above all receipts that go hop by hop. The sections below give each change by itself, on tuning seeds.

## Doors

The first guess was that the relay between yard and road stayed a guest. Traces showed three other faults.

- A crowd's lists are partial, so its members assumed that each hears whom they hear, outsiders too. A gate that had become a forwarder then seemed to be joined to the backbone, and its only neighbour never forwarded.
- No slot was vacant at the yard's edge. The road's last forwarder owned one, and the yard drowned it.
- A slot that is jammed already costs nothing more, so the crowd's forwarders piled into the same ones. Two owned the same six, and never heard each other.

| option | worst of 12 yards (8 of 60 units, 4 of 35) | gates, confirmed |
| --- | --- | --- |
| none | 80 s, of six large yards | 33 to 50 s |
| only: no link is assumed from an outsider | 82 s | 32 to 63 s |
| only: four slots left to outsiders | 14 s, and 95 s in another draw | 38 to 61 s |
| three left, and two or three for each forwarder | 26 s | 15 to 81 s |
| and no two forwarders share one | 63 s | 25 to 62 s |
| three left; doors own three or four that others leave alone, and other forwarders one or two | 25 s | 23 to 77 s |
| and no link is assumed from an outsider | 4.7 s | 27 to 46 s |
| **and doors own exactly three** | 5.4 s, of three | 3 to 31 s |

Leaving dead ends out of a door's slot game was far worse. A lower weight for a door's sole listener gained a little with four slots, and nothing with three.
A door needs 30 neighbours. By their geometry, 26 would have made doors beside posts in 9 of 84 incidents, and 30 makes none.

Six doors still take most of a crowd's slots, which is why the gates' usual time rose. Gates beside 10 units have no door, and confirmed in 15 and 24 s.

## Consoles on hills

A console could not become a follower, since a table fills with those that it has driven past. It now goes by those heard lately, and sends its own fragments in its claimed slot.
By itself that took three seeds from 91 s, 85 s and never to 2.9, 2.4 and 3.6 s. That slot carries about three frames a second, which bounds such a console's commands.

The hard part is coming down again, since under load a swamped node hears hardly anyone, and one that gives up its claim in error cannot claim again.

| it has landed if it hears fewer than 26, and | result |
| --- | --- |
| four in one second | three seeds of four took 17 to 69 s |
| most of their frames in a row, over 30 s | one seed of eight never finished: frames from before the load counted |
| **the same over 10 s, from five at least** | that seed took 2.8 s. Of eight others, one took 12.5 s, at a high console itself |

## Admission on weak links

Geometric means over the busiest minute of three `sinr` incidents. Goodput in 40 s of `sinr-30` was 8.2 to 8.6 with or without the first two changes.

| option | p99 |
| --- | --- |
| bursts of 2, and a first pace of 0.7 a second | 9.5 s |
| bursts of 4 | 7.3 s |
| **and a first pace of 2** | 6.6 s |
| bursts of 4, and a floor of 7 or 9 a second that fades as a node gets later | 7.3 s; 7.2 s |
| that floor, under a ceiling of 9 | 9.3 s |

So slowing gently for one late node gained nothing, here or on two whole incidents, and was left out.

After a power cut the freer start did harm: all consoles have a queue, and together they stamped over 60 commands in 3 s. A console therefore starts slowly in its first minute.
Three tuning blackouts resumed in 23, 22 and 21 s, against 33, 28 and 24. On three fresh ones calm p99 was 4.5, 39 and 3.7 s, against 3.3, 49 and 4.2.

Admission still swings on a weak field in overload: 13 a second, then 2. A window on a console's own count of fragments in flight took a strip from 14.4 s to between 11.9 and 18, and added nothing to the slow start.
The tightest one would cap a long field's rate. With 50 or more commands in flight such a field carries 3 to 5 a second, so the limit is its forwarding.

## Hills: traced, not cured

With its three hills' long links removed, a lake of 600 at 4.4 a second was as slow and dear as with them: 7.4 s and 0.99, against 6.7 s and 0.89. Its width is the cause.
A dense field at 8 a second went from 4 s to unfinished with hills. Claims leave 22 slots, 49% of data collided in place of 37%, and each command took 321 data frames in place of 174.
Both were measured while settling was [cut short](cost-of-the-cures.md). With that mended, seven of eight hilltop fields of 250 took 6 to 9 s. The eighth fell behind at 15 a second, and took 47 s.

A burst that ends 6 s of silence also passed for a heal, so that nodes leapt to checkpoints. Rows that have come for 0.8 s now count against the lag. Its gain by itself was not measured.
