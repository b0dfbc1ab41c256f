# A command that waited for its condition's index followed a later urgent one

**Found by** the tester of the clients' record: the gate read "close" and then the older "open".

**Cause.** The HTTP routes held such a request in a second queue, with no order and no age, and submitted it as new.

**Fix.** That queue is gone. The console books the command at once and holds it, unsaved. After 5 s it is withdrawn, so `past_log` still means that nothing was submitted. One that may be a retry is saved, and waits for the search.

**Cost.** Later routine commands for its targets wait behind it, for 5 s at most.

**Test.** `CommandQueue.ACommandThatWaitsForItsConditionsIndexKeepsItsPlaceAndItsTime`, and `Retry.AKeyIsSettledBeforeTheRosterOrTheConditionIsJudged`.
