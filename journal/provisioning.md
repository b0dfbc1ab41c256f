# Provisioning with the roster in the log

The design in the core is in [roster.md](../docs/maintainers/roster.md). This is the side of the register, the bundles and the keys.

## The problem

In 2.0.0 a change of the roster was a new bundle, carried to each running unit that it concerned. Four expected failures came from that: an unused spare shut a running console out, an old folder or a restored disk image
wrote stale zones under a current revision, and a replaced relay still confirmed. The register had grown six fields of doubt about being a copy, and revisions followed the laptop's clock. None of that can work offline,
since an image brings back whatever could tell a copy. Each relay's bundle also listed every other unit's zones.

## Who signs what, and when

| option | verdict |
| --- | --- |
| Sign every change offline, and let a new bundle or `revoke` bring it. | This is what let a spare shut a console out: orders count in sequence. Not built. |
| Keep an offline `--rename` as a wish in the register, and sign it later. | A script of 2.0.0 would get code 0 while nothing had moved. Not built. |
| **Sign chained orders only with a console in reach, and enrolments offline.** | Chosen. An old copy is refused by the hash of the last order, before it signs. `--rename` with no console fails, with code 3. |

`provision` used to write bundles first and the register last. Now a half-written bundle would hold a valid enrolment whose generation the register would give out again, so the register comes first.

## Pair keys for later units

Receipts have MACs now, so every console needs a key with every unit.

| option | verdict |
| --- | --- |
| Wrap the new unit's key for each console, in its enrolment. | 24 bytes a console, so 4,800 at 200, and none for later consoles. Not built. |
| Give consoles a master key. | A stolen console could give any unit's receipt to any other. Not built. |
| **X25519 between the two Ed25519 keys.** | Chosen. The enrolment has one public key, and consoles of 2.0.0 need no new one. The conversion is checked against libsodium's. |

Founding units keep the derived keys, since old entries' MACs must still verify. So a console of a 2.0.0 mesh that had grown needs one more bundle, at the upgrade.

## Who can open the next mesh key

A page has one wrap for each id. A spare must open those that were made while it lay in a drawer, and a replaced unit should not.

| option | verdict |
| --- | --- |
| One key for all units of an id, until it is revoked. | The first design. A theft that is noticed after the swap would take a further bundle to the running replacement. |
| A wrap for each spare too. | Pages and key answers would need lists, and an old register would leave spares out. Not built. |
| **Each generation has the keys of all earlier ones, and the wrap is under the holder's.** | Chosen. It costs 16 bytes of key in the bundle for each swap, and no air. |

What is lost: a replacement console no longer changes the mesh's key by being switched on, since that needs a chained order. It ends the old one's commands at once, and `revoke` with no id ends its reading.
That command no longer ends a console whose spare is unused, because it cannot know whether the console is stolen. It says so, with code 1.

## Bytes

Twelve consoles, and every unit with a name and one of 20 zones. These are the files' sizes, without the API's certificate, which is the same size in any mesh.

| units | release | a relay | a console | the register | the whole folder |
| --- | --- | --- | --- | --- | --- |
| 600 | 2.0.0 | 60,255 | 99,622 | 78,931 | 36.8 MB |
| 600 | now | 3,736 | 99,624 | 155,228 | 3.6 MB |
| 3,000 | 2.0.0 | 289,083 | 492,853 | 390,961 | 870.4 MB |
| 3,000 | now | 3,758 | 492,850 | 779,256 | 17.9 MB |

The register doubles, since it has the founding roster and the present one. The times were 1.9 and 124.7 s then, and 11.3 and 47.7 s now, in single runs on a disk that others kept busy. They say nothing.

## Two things that the first version lost

- **An added unit that never came on was missed by nobody,** and its zone could be confirmed without it, since only its own enrolment listed it. An audit found that. With a console in reach, `provision` now lists new units by a record.
  Offline it can only add their ids to the consoles' bundles that are still in the folder. Giving each new bundle its whole batch's enrolments would bring N² back.
- **The mesh's size came from bundles,** which are no longer rewritten. Counting enrolments at each boot was not enough: 100 units and 160 added ones cost 1.07 frames a node, since none had restarted. Nodes now follow the count as they run.

That does not cure the first minutes. On 260 real processes the same run cost 0.91. The simulator shows why, on a grid of 260 with two commands a second from 60 s on. These are frames a node for each command, on one seed:

| half minute that ends at | 90 s | 120 s | 150 s | 180 s | 240 s | 300 s | notice frames in the first minute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all are founding units | 0.73 | 0.57 | 0.55 | 0.48 | 0.49 | 0.52 | 2,760 |
| 160 enrol at once | 1.02 | 0.83 | 0.68 | 0.51 | 0.56 | 0.56 | 53,058 |

Each enrolment is flooded as a notice, put in the log, and held as a notice again. The data frames stay high for two minutes more. The likely cause is that the flood crowds out the first hellos, 1,140 against 17,240, but that was not traced.
Sending an enrolment to a console by unicast would save the flood. It is a known issue.

## On the air

| record | bytes | in force after, on seven real processes at a tenth lost, in one run |
| --- | --- | --- |
| a replacement's enrolment | 116 | |
| an added unit's, with a name and a zone | 135 | |
| one unit's new name and zone | 117 | 0.3 s |
| those of 597 units, in 14 records | 14,133 | 3.7 s |

## Leads that were tried

| lead | outcome |
| --- | --- |
| A damaged `node.json` skips `install`'s check for a successor. | Real. `install` now goes by the data folder's seal. |
| Two live copies of one register. | The loser is refused, and its revocation is signed again. |
| An emptied console from an old register calls its retry `applies`. | Not seen: it is never accepted. |
| Two restores in a row. | `test_random_operations.py` with two rounds passes. |

## What stays

The register still notes its time of birth. The plan was to delete that, but `revoke` needs it to tell a repeat from a new theft when a backup is put back beside its note, and the stolen spare was never on the air.
The census before a change of key stays too: a unit may be on while its enrolment is not yet in the log.
