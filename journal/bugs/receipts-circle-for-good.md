# Receipts circled for good

**Found by** the tester of large meshes. Thirty commands to a zone of all relays left 250 nodes sending ten frames a second each, without end.

**Cause.** A riding receipt had no age on the air. A node forgot a record after 13 s, or once it had 256, and took the next copy for new. Nothing bounded the frames that receipts took, and a target whose table was full flooded instead.

**Fix.** Each copy carries the slot at which all copies end, in three bits, and a record stays until then. A full table refuses new receipts and forgets none. Each of the three ways has a ration
([forwarding](../../docs/maintainers/forwarding.md#receipts)). A flooded sheet holds 64 outcomes where it held 16, and a request asks for one receipt of each target first, so that what is dropped comes back cheaply.

Simulated grids with 12 consoles and 30% loss, one run each, in frames a node a second:

| load | before | after |
| --- | --- | --- |
| 30 commands to 238 of 250 nodes: receipts' frames 100 s after the last | 8.4, for good | 0 |
| the same: until all are confirmed | over 300 s | 85 s |
| 200 nodes, 20 commands a second, one in 20 to a zone of 40: carried | 6 a second | 20 |
| the same at 25 a second | 0 to 10 | 25 |
| 20 a second, each with one target: receipts' frames | 0.50 | 0.36 |

**Each part by itself.** The life and the rations of riding and flooding gave all of the above, but left 6.9 frames a second of unicasts while the burst lasted. The ration of hops halved the burst's frames (325 to 172 a node), and slowed no single zone.
A hop each 50 slots gave 200. I had planned to merge a member's receipts for several commands into one unicast, and it was not needed. A range cannot say "done" safely either: the console may count a unit as a member that does not.

**Cost.** Three bits a riding receipt. Under load a flooded receipt or a failure's reason can wait up to a minute for its turn, so "failed" may come before its reason.

**Tests.** `ReceiptStory.AfterABurstOfCommandsToAllRelaysTheAirFallsQuiet`, `ReceiptForwarderStory.ACopyEndsWhenTheFirstDoesHoweverLateItComes`, `ReceiptForwarderStory.NoNumberOfOthersMakesItTakeACopyForNew`.
