# Zones, subjects and finding entries

## The problem

A command had to reach any number of units at a few bytes. Units are provisioned at different times, so their rosters differ, yet every node must judge a condition alike.

## What travels

| option | why not, or why |
| --- | --- |
| the members' ids | ten bits each |
| a number from the register | a successor mesh would number them afresh, and misread the inherited log |
| a hash of the name | provisioning would have to refuse some pairs of names, and a relay could not show the zone |
| **the name** | a command to `north` is 10 bytes longer than a broadcast, beside the 64 of the signature that a group needs anyway; chosen |

A condition on gate 7 must notice a command to its zone, but a relay does not know gate 7's zones. So the sender writes their codes into the entry, and the verdict rests on the log alone.
The other way round has no such cure, so a condition on a zone needs a subject. Subjects and zones are remembered by a 16-bit code, which bounds the records; a clash can only override needlessly.

An urgent command takes one member out of a queued zone command by a list of exceptions. Sending the zone command first would have delayed the urgent one, and cancelling it would have dropped it for all the others.

## Receipts

Members answer by unicast at random times within 0.1 s for each member. On `idle`, seed 1:

| members | done | the rest, once the console had asked | frames a node, in all |
| --- | --- | --- | --- |
| 20 | 19 within 5 s | 32 s | 5 |
| 98 | 97 within 15 s | 37 s | 9 |
| 588 | 582 within 65 s | 88 s | 40 |

A reason does not fit the room that receipts have on data frames, so a failure with one is flooded. Members that see 16 reasons on the board send theirs without.

## One unit's entries

A table in the store would add a page to every write, and an index in memory needs a scan after each start. So each entry, once judged, is saved with the distance back to the last with each of its names: two or three bytes, in a write that
happens anyway. Entries of release 1.0.0, and those refilled after damage, have no links, and the search steps back one at a time from them.

Whole commands, in milliseconds, as the median of five on a busy machine with a warm cache. `emberline-long-log fill --bundle` made the logs, in which one entry in four has a target and none a proof.

| command | 600 units, 100,000 entries | 600, 2.6 million | 6,000, 100,000 | 6,000, 2.6 million |
| --- | --- | --- | --- | --- |
| `nodes --no-wait` | 186 | 187 | 1,784 | 1,783 |
| `nodes gate-77 --no-wait` | 17 | 16 | 17 | 18 |
| `log --tail 10` | 26 | 26 | 26 | 27 |
| `log --to gate-77 --tail 10` | 27 | 26 | 27 | 27 |
| `log --to gate-78`, and its entries | 27 (143) | 170 (3,705) | 35 (114) | 125 (2,709) |
| `log --subject sector-3 --tail 1` | 26 | 27 | 26 | 27 |
| `send --to zone:all --wait queued` | 27 | 26 | 45 | 44 |

`provision --rename` with nothing to change takes 54 and 389 ms. The first timing found that a filtered `--tail` above 1 gave every match.
