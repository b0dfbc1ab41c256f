# A `go-on` at a voter that then died locked the majority out

**Found by** the model of interrupted orders. One to four voters were cut off, told to go on, and died before they had moved. The rest then did not resume in their own history.

**Cause.** Only an order with a stand-in could be voided. Any node announced the choice of surviving voters, and a choice that the majority refused stayed chosen.

**Fix.** Such an order has [its own ballot](../go-on-own-ballot.md).

**Test.** `OrderModel/InterruptedGoOn.TakesEffectWholeOrNotAtAll`.
