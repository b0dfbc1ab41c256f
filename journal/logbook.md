# Times of day and receipts in an export

An export had only `age_s`, which is unknown after a restart, and no receipts. A console's book keeps its last 4,096 commands: seven minutes at ten a second.

## Where a time comes from

| option | cost | verdict |
| --- | --- | --- |
| The sender's time in the command | 3 to 4 bytes on the air, where a 200-byte command has none to spare | no |
| A pair of clock readings, sent as an entry now and then | a command's airtime each, and entries that no application wants | no |
| Each console notes when it delivers | wrong by the length of any cut or restart | no |
| Each console relates mesh time to its own clock, and dates entries by their stamps | nothing on the air; one record until the clocks part by 0.5 s | chosen |

Mesh time stands still while the whole field is off, so an entry that a console missed may be older than its stamp suggests. Health already knows since when mesh time is
unbroken. Before that, a time is exact only if the readings on both sides of the gap agree, and is otherwise marked as estimated.

## Where it is kept

The node's own records are all read into memory at each start, so an incident's receipts do not belong there. The logbook is a second `Store` in a subfolder, which brings
checksums, rebuilding and the owner's check with no new code. It is saved every 2 s on a thread of its own, so it adds no sync to a command's path. What a kill loses is
still in the book, which is read over it at the next start and by an export of a stopped console.

The logbook holds only receipts for its own console's commands. Sending every receipt to every console would multiply their airtime by twelve.

## Export times

`emberline-long-log fill --bundle` as a console, with 200 random bytes and a receipt in every entry; once each, on a shared machine at a load of 15 to 28 on 32 cores.

| entries | units | console | CSV | JSON Lines | GeoJSON | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 600 | stopped | 2.0 s | 2.1 s | 2.0 s | 13 MB |
| 100,000 | 6,000 | stopped | 2.2 s | 1.9 s | 2.1 s | 21 MB |
| 100,000 | 6,000 | running | 4.5 s | | | 13 MB |
| 2,600,000 | 600 | stopped | 53 s | 56 s | 48 s | 14 MB |
| 2,600,000 | 6,000 | stopped | 57 s | 74 s | 67 s | 21 MB |
| 2,600,000 | 6,000 | running | 109 s | | | 13 MB |

None of these entries is signed. Each signed one adds an Ed25519 check, 0.13 ms by `openssl speed`, which would be over five minutes more for 2.6 million.
