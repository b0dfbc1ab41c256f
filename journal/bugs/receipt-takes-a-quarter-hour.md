# One open receipt delayed all others

**Found by** the tester of the clients: with one old command on which nobody had reported, a lost receipt stayed `unknown` for up to 15 minutes.

**Cause.** A console had one gap between requests, which doubled to 16 minutes while anything stayed open.

**Fix.** A receipt that has not been asked for ends the backoff. It is asked for within 5 s of the last request. If only its outcome is missing, or its target has left a request unanswered, that is a minute:
otherwise every command to a dead unit, or to one with no application, would cost a second flood.

**Cost.** Up to one flood a minute for each console that keeps naming such units.

**Tests.** `ReceiptRequests.AReceiptThatStaysOpenDelaysNoOther`, `ReceiptRequests.CommandsToADeadTargetCostOneFloodAMinute`.
