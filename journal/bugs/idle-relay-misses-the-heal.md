# A relay of an idle mesh took up to 19 s to catch up

**Found by** the developers, who listed it as a known issue. A probe cut relays off for 20 s, 2 minutes or 15, while one command was sent.

| cause | fix |
| --- | --- |
| A node that hears nothing calls every 1.5 s, but stopped after five minutes. It then learnt of a heal only from a neighbour's hello | It calls for as long as it hears nothing. Its neighbours stop greeting it instead |
| A lag of 12 messages or fewer was left to live traffic for 2.5 s, though the neighbours had long dropped those rows | After a silence that outlasts the rows, any lag calls for a checkpoint at once |

Seconds from the heal, on twelve seeds for each length of cut:

| cut off | before | over 5 s | after | over 5 s |
| --- | --- | --- | --- | --- |
| one corner relay of a grid | 0.6 to 18.5 | 8 of 36 | **0.4 to 2.5** | 0 |
| four relays there | 0.4 to 6.7 | 2 | the same | 2 |
| the last two of a line | 1.4 to 48.5 | 21 | 0.6 to 21.5 | 14 |

**Wrong at first.** The limit on calls was simply deleted. But a revoked unit hears nothing that it can open, and its calls would pass for a busy second mesh, to which its neighbours yield slots. So calls still end if the last frame did not open.

**Cost.** A cut-off node sends 0.7 short frames a second for the whole cut, which is less airtime than one command a second takes. One with a broken receiver does so until it is removed, and after a change of key it too passes for a second mesh.

## What is left

Nodes that are cut off together hear each other, so they do not call. Where a single link joins them to the mesh, the channel could carry the command in a tenth of a second. The wait is for the first frame to cross.
Within the idle bound, the link's two ends send one frame in 5 s between them, and three in ten are lost, so that wait averages 7 s. To do better, a node would have to call for every lost neighbour, which it cannot tell from a burnt one.

**Tests.** `CatchUpStory.ARelayOfAnIdleMeshCatchesUpWithinFiveSeconds…`, `CatchUp.AnyLagIsACutAfterASilence…`, `Presence.ANodeThatHearsNothingKeepsCalling…` and `RevocationStory.ARevokedUnitThatStaysOnSoonStopsCalling`. Open: `OpenBug.RelaysBehindOneLinkCatchUpInFiveSecondsInAnIdleMesh`.
