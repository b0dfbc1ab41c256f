# A command that no gate obeyed cancelled a delayed "close"

**Found by** the tester of the clients' record, the tester of the clients and the tester of the operator's tools. The winner was dead on arrival, timed, mistyped or forged. The gate stayed open each time.

**Cause.** The log lets any entry of the topic supersede, and `act` never saw a superseded one.

**Fix.** The inbox gives superseded commands that may be safe. `fold` puts such a one before its rivals, so it is carried out if none of them is. The sender is told `may_still_act`, and the receipt ends as what the unit did. See [what a unit should be doing](../fold.md).

**Test.** `SupersededClose.*`, `CrewsModel`, and `test_superseded_close.py`.
