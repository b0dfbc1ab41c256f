# A broker's crash lost events

**Found by** the tester of the connectors. A lasting subscriber never got an event that the broker had acknowledged before it was killed.

**Cause.** The events' cursor was in the bridge's memory, so it did not go back with the broker.

**Fix.** It is part of the retained cursor, and each session begins from that.

**Test.** `test_only_the_events_that_a_crashed_broker_has_lost_are_published_again`.
