# Behind a relay with a full card, a node that missed a command never delivered again

Found by the tester of the core. Past 16,384 unsaved entries the relay kept no new one and fetched none, so it could serve nothing recent.
It now [fetches them for its neighbour](swapped-relay-starves-gate.md), in memory, and the gate catches up in 2 to 3 s.

Test: `ErrandsTest.ARelayWhoseCardIsFullRunsThem`.
