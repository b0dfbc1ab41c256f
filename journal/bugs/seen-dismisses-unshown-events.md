# "Seen" dismissed events that the page had never shown

**Found by** the fourth tester of the operator's tools, with 51 events.

**Cause.** It marked all that had been fetched.

**Fix.** It marks those that were drawn, and the earlier ones then show.

**Test.** `test_seen_dismisses_only_the_events_that_were_shown`.
