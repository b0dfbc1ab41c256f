# A change of key silenced retired voters

**Found by** the tester of the authority. With three of six units retired and still on, `revoke` with no id ended with 0, and the order stopped.

**Cause.** The change of key waited only for the ids that its own orders voided.

**Fix.** It waits until every barred node has left the view.

**Test.** `SeatStory.AChangeOfKeyWaitsUntilRetiredVotersHaveLeft`.
