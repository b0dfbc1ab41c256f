# Proofs in a successor

A gate that missed the old mesh's last "close" stayed open in the successor, where every inherited entry was `unproven`.

| Option | Outcome |
| --- | --- |
| Tell the sender of a retry | Built first. The gate still stayed open. |
| Send the retry anew | Refused: a siren that had sounded would sound again. |
| Let `act` obey an unproven "close" | Refused: anyone with the mesh's key could have logged it. |
| Give the successor the old keys and orders | Not built. A second chain of trust, and a new unit still has no old MAC key. |
| Carry over what the chosen node found | Chosen. |

The operator already trusts that node for the log, and the bundles pin its hash. They now also name the node, and list the runs of entries in which it found no proof to hold. That list is empty in a sound mesh, whatever the log's length.

A MAC counts only if that node was its one target. So most commands of about 200 bytes stay `unproven`, and must be sent again.

A successor can lack the old mesh's last commands, and an inherited "open" may have been followed by a lost "close". So `newest_off_roster` covers the inheritance, and `act` makes only the safe move. An inherited entry has no greatest age, so no siren sounds.
