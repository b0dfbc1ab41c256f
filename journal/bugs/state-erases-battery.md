# A report of the state erased the battery level

**Found by** the tester of the clients, in the code: the gate's controller erased what another program had reported.

**Cause.** `POST /v1/state` replaced both values.

**Fix.** A value that is left out stands. An empty one clears it.

**Test.** `test_a_state_leaves_the_battery_level_and_an_empty_value_clears_one`.
