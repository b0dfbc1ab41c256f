# A stolen unit can lie until it is revoked (open)

A known issue of the developers' own. Nodes believe whatever is sealed with the mesh's key. The brief's faults are crashes and losses, and the order was built for those.

## It can split or stop the log

**Tried, as far as the first step.** A node must be able to check a message without trusting the neighbour that brought it, so each needs its console's signature. That alone [nearly halves the peak and breaks the cost promise](long-broadcast-has-no-proof.md).
It would not be enough. Clocks, votes and checkpoints would need signatures of 64 bytes too, and relays have no signing keys. Two majorities of five among nine may share only the liar, so a quorum would be six.

**No fix is possible for the stop** where the stolen unit is the only link: it need only be silent. A false hash looks the same as a true fork, for which a node must halt, unless hashes are signed by a quorum.

## It can give another unit's receipt

A cure exists, and **was not built**: a MAC on each receipt, under the key that its target shares with the console. Only its bytes were tried, as padding: 5 on a receipt, and 60 on a flooded sheet, which serves twelve consoles. These are the benchmark's rows at seed 101.

| row | as it is | padded |
| --- | --- | --- |
| `targeted-10` | p99 2.1 s, confirmed in 7.1 s | 3.0 s and 9.0 s |
| `incident-01` | p99 9.0 s, cost 0.63 | 15 s and 0.70, and cut-off nodes missed their catch-up |
| `incident-02` to `04` | cost 0.53, 0.70, 0.49 | 0.53, 0.75, 0.50 |

So it would cost time and air, and might be borne. The census's answers carry receipts too, and would need the same. A sheet would need a MAC for consoles that its writer has yet to hear of, and a console that lacks a target's key, as in an upgraded mesh or after a replacement, could confirm nothing of it.
A stolen unit could still put a false sheet in the true one's place at every relay, which has no key to check it, and so withhold the receipt.

**Tests,** expected to fail: both in `tests/core/replica/order/stolen_unit_test.cpp`, and `test_a_stolen_relay_cannot_give_the_receipt_of_a_gate_that_is_off`.
