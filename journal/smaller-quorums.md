# Why no quorum was made smaller

**Problem.** After a power cut the order waits for eight of nine voters, and for all of six or fewer. So does a founding. Testers stopped meshes with two dead voters, with a unit that was dead on arrival, and with [a retired one](bugs/upgrade-waits-for-retired-unit.md). All options were judged on paper.

**Seven of nine cannot bear three old disks.** Let five voters accept a command. After the cut, two of them are absent and three have old disks. The seven that answer then hold exactly what they would if it had never been sent. A rule that goes on in the one case goes on in the other, and loses it.

| option | why not |
| --- | --- |
| accept on six of nine | Four dead voters would stop a running mesh. |
| seven, if every console testifies | A console's card may be old too, and a forgotten view may have admitted another. |
| one answer fewer where the voters are even | See below. |

**Five of six would keep the promise.** They meet every majority in three, and so bear the two old disks of the guarantees. Likewise three of four, and six of eight. That would let a mesh of six begin with one unit dead, and resume without one retired voter, but not without two of seven. It gives up the slack of one more old disk, and safety outranks availability, so it was not taken.

**Decision.** The quorums stay. `go-on` is the operator's way to take that risk knowingly.
