# An old register made the thief's keys again

Found by the tester of proofs and revocation. On a restored register, `provision --replace` and `revoke` ended with 0, and the thief's command was authenticated.

**Cause.** Keys came from a count of revocations, and orders held nothing else, so an old copy repeated both.

**Fix.** Each change draws a salt, which the order carries and the keys derive from. `revoke` then sees that the copy is old.

**Cost.** Eight bytes an order, in a new kind of order.

**Test.** `Orders.TwoCopiesOfARegisterMakeNeitherTheSameOrderNorTheSameKeys`.
