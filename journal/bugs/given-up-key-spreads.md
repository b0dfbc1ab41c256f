# The key of a given-up revocation spreads without its order (open)

**Found by** the tester of the fixes to histories. After `go-on`, one lost relay returned, and the survivors changed to its key with no order in their log. The revoked console was the only one on, so nobody logged the order again, and it said only `cut_off`.

**Cause.** An order names its history, and a key's wraps do not. Refusing the key would leave a thief in.

**Not fixed, and nothing has been tried.**

**Test.** `GivenUpKey.OpenBugItIsNotUsedBeforeItsOrderIsInTheLogAgain`.
