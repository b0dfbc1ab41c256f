# What the mended histories leave open

| case | what was tried or weighed | why it stays |
| --- | --- | --- |
| `given-up-logged` | Dropping an absent console's undecided commands at the first node. Marking them, so that a gate takes their expiry for unknown. | To the first node, a command that the lost voters accepted looks just like one that they made void, so dropping loses accepted ones. A mark cannot go in an entry, which its console has proved. It needs a new field in the history's record, and so a disk format. |
| `later-key-afar` | Hearsay under a borrowed key, which the model shows to let revoked voters halt the mesh. Telling each end of the other, which was built, and gives the earlier end its alarm. | The later end needs a ruling on voters that it never hears. Answers and notices would have to carry them. |
| `two-minorities` | Weighing by voters, which ends at nine. | Only a census at the meeting could tell the sides apart. Either outcome is a halt, and `--abandon-mesh` turns it round. |
| A cut-off unit beside a truck | Counting its 70 s from the meeting. | A unit that is cut off from a working mesh hears just what one hears whose mesh has burnt: silence, and a later history that works. |
| Two of nine voters absent after a power cut | A quorum of seven. | Seven restarted voters look the same if three of them have old disks, and that forked the log (`bugs/three-old-disks-fork.md`). |
| A roll call that misses a replacement | The failing test's plot was simulated: two replaced units stay on, a first roll misses both ids, and their replacements then take the seats. | The simulator missed none, so the cause is untraced, and `revoke` still calls up to three times. A miss now only lowers a history's claim. |
