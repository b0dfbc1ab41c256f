# A call-off that worked ended with 1, for a siren that was retired long before

The tester of the first fixes called a plan off. An earlier run of it was done, and one of its sirens had been retired since. That run turned `failed`, with no reason.

**Cause.** A siren that is done may still sound, so it counted as one that the call-off cannot reach.

**Fix.** Only a retired unit that has not reported fails a call-off.

**Tests.** `test_a_siren_that_was_retired_after_it_had_reported_fails_no_call_off`.
