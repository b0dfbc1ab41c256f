# On a slowed radio, every time of day was too early

**Found by** the tester of the clients' record: by minutes after an absence.

**Cause.** A stamp's length counted the slow-down twice: the port's speed has it already.

**Fix.** It counts once. Times that were saved before stay as they are.

**Test.** `test_the_time_of_day_is_true_on_a_slowed_radio`.
