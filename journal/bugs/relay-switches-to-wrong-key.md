# A relay switched to the key of a lost order

Found by the tester of proofs and revocation. After a restore of the register, a relay was deaf on "key 1".

**Cause.** `KeyFeed::add_key` kept the bundle's key of that number over the one that it had unwrapped.

**Fix.** The unwrapped one replaces it.

**Cost.** None.

**Test.** `Orders.TheMeshsKeyReplacesTheBundlesOfAnOrderThatWasLost`.
