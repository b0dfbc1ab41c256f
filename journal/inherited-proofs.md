# Proofs in a successor

A gate that missed the old mesh's last "close" stayed open in the successor, where every inherited entry was `unproven`.

| Option | Outcome |
| --- | --- |
| Tell the sender of a retry | Built first. The gate still stayed open. |
| Send the retry anew | Refused: a siren that had sounded would sound again. |
| Let `act` obey an unproven "close" | Refused: anyone with the mesh's key could have logged it. |
| Give the successor the old keys and orders | Not built. A second chain of trust, and a new unit still has no old MAC key. |
| Carry over what the chosen node found | Built, and undone. |

The bundles named that node, and listed the runs of entries in which it had found no proof to hold. A MAC counted only if that node was its one target, so most long commands stayed `unproven`.

We guessed that this was safe if `act` made only the safe move. It [was not](bugs/successor-replays-old-commands.md): a unit saw a part of its commands, without their reports or ages. That is worse than a "close" that the manual says to send again.

**What stands.** No inherited entry is authentic, so no reader sees a part of them. The bundles already list the forged ones, so any other signature was sound. `act` reads all of a topic's inherited commands, and obeys only the last, if that is a signed safe position with no expiry. That needs no report and no age: a gate that had done it only does it again.
