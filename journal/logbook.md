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

`emberline-long-log fill --bundle` as a console of 600 units, with 200 random bytes and a receipt in every entry; once each, on a machine at a load of 28 on 32 cores.

| entries | CSV | JSON Lines | GeoJSON | peak memory |
| --- | --- | --- | --- | --- |
| 100,000, from a stopped console | 2.0 s | 2.1 s | 2.0 s | 13 MB |
| 2,600,000, likewise | 53 s | 56 s | 48 s | 14 MB |

