# A held sector was free in a successor mesh

**Found by** the tester of the connectors.

**Cause.** Inherited entries are not authenticated, and were passed over.

**Fix.** It keeps the set of possible holders, and takes each such entry both ways. Counting only the takes would be wrong: after "take, release, take" by two consoles, the first would seem to hold it. The cost: consoles that once held a sector must release it once more.

**Test.** `test_a_take_that_is_not_proved_may_be_true_until_its_console_releases`.
