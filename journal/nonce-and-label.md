# The nonce and the label

## The problem

A 200-byte command leaves 55 bytes of a frame for everything else. AES-CCM needs a nonce that never repeats under the mesh's key,
through power cuts, restored disks and two copies of one console. Replays must fail, and no shortened number may be misread after it
wraps.

| nonce | bytes on air | why not, or why |
| --- | --- | --- |
| random | 13 | a quarter of the room |
| node and a saved counter | 6 | a restored disk or a twin repeats it |
| node and mesh time | 2 | a field-wide power cut sets time back to the last saved stamp |
| a random 64-bit boot id and mesh time | 0, once the boot id is known | chosen |

A boot sends at most once in a slot, and its time never goes back, so no disk is involved. Among a million boots the chance that
any two share an id is 3 in 100 million.

## Two labels

A brief label has 3 bytes: version, node and the view's low four bits. The hearer supplies the boot from its table, the slot from its
clock and the rest of the view from the sender's last. All of them are authenticated in full, so a wrong guess, a replay or a wrapped
view fails to open and is never misread. With the 6-byte tag that is the 9 bytes that the idealised prototypes charged.

A full label adds 14 bytes and is used whenever it fits. One from a past slot is not believed; it earns at most a hello, with a
backoff, since it may come from a node that needs the time.

## The price

A node cannot read a neighbour's data until it has heard one full label. In a mesh at 20 a second, where nearly all frames are full,
wiped relays took 5 to 15 s to know most of their neighbours. It is also why a silent neighbour stays in the table: see
[hellos.md](hellos.md).

A node that has just booted with an empty disk has no time to judge by, and will take an old full frame for new. That can only move
its clock forward to a time that the mesh has passed, and ordering's safety does not rest on frames being fresh.
