# A slow follower never saw how some commands ended

**Found by** the tester of the clients: 1,240 of 5,500 were missing from an unbroken stream.

**Cause.** A ticket that had been forgotten was passed over.

**Fix.** The stream is cut off there.

**Test.** `test_a_follower_that_misses_how_a_command_ended_is_cut_off`.
