# A revocation that `go-on` gave up came back with its old index

**Found by** the tester of the record and the second tester of the order. A lost relay returned, and the mesh took its order at an index where its own log had a command. Eleven delivered commands of the revoked console turned `forged`, and `revoke` reported an order that the log lacked.

**Cause.** An order's notice named an index and no history, and the earliest index wins.

**Fix.** It names its history. An order from an earlier history is handed on to the consoles, which put it in the log again, and it counts from there. A node that enters a history forgets the orders past its log's tip. A courier no longer takes an order for spent because its node has that order's key.

**Rejected.** Dropping such notices: the key crosses all the same, and a spare console's key would be named by no order.

**Cost.** After an order to go on, an order's notice is about seven bytes longer.

**Left.** [Its key](given-up-key-spreads.md), since fixed. An answer to "how many orders lie before this index" names no history either; that was not tried.

**Test.** `GivenUpRevocation`.
