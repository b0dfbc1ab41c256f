# A retired unit kept its seat

**Found by** the tester of the operator's tools. One of six units burnt and was retired. After the next power cut the order waited for it.

**Cause.** With no volunteer, a seat was given up only during a change of key.

**Fix.** The voters that stay are called, and the seat goes once most of them have answered. `provision --retire` waits for that.

**Test.** `SeatStory.AfterAPowerCutNobodyWaitsForARetiredUnit` and `SeatStory.RetiredVotersLeaveUnlessTheRestWouldBeNoQuorum`.
