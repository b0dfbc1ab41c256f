# Telling a mesh that works from revoked voters that work

A later key does not show who is right. A cut-off truck may revoke one relay and go on needlessly, and the mesh, under the old key, must still halt it. Or most voters may be stolen, and the few that go on under the new key must not halt. Both meetings look alike until somebody asks whose voters run the old order.

| option | verdict |
| --- | --- |
| The later key always wins. | No. One truck would halt the mesh. |
| A call under an older key than a revocation never counts. | No. Truck and mesh would both go on for good. |
| The history's record names the revoked. | No. The list has no bound, the record must fit a frame, and later revocations would be missed. |
| Any revoked voter spoils an order. | No. A mesh with one stolen voter of nine would lose to the truck. |
| Each answer names its voters, and the hearer judges. | Sound, but hearsay would have to carry them too, and the longest answer would not fit a frame. |
| **The borrower names its voters, and the lender rules.** | Chosen. The ruling is 32 bits, and a proof under a key then means the same at any distance. |

A model of nine units played a theft and 30 drawn steps, on 300 seeds. With all three rules none failed.

| without | seeds that fail |
| --- | --- |
| all three | 31 |
| the ruling | 22 |
| news keeping the number of its key | 17 |
| a bad ruling making the order weigh nothing | 18 |

The model has no seconds, so the race between a gate's first delivery and the first call is tested by `Theft` alone.

**The label.** Format 7 first went into the label's last field, which cost a byte in most hellos and would have changed every story's luck. The first field's value 0 was free, so it now stands for 7 and later, and no label has grown.
