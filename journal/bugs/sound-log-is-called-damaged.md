# A sound log was called damaged

The tester who checked a record of requests read a relay's log while it refilled. One read in seven got "entry 15 is damaged".

**Cause.** The first entries of a pack were delivered while its signature was still in the gap, and every entry that could not be judged was called damaged.

**Fix.** The log delivers no part of a pack. And a read says "damaged" only if a delivered entry is lost. Otherwise it waits, and after 5 s says `catching_up`.

**Test.** `test_a_log_that_is_being_refilled_is_never_called_damaged`.
