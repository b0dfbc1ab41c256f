# A steady stream through a distant broker was dropped as run out

Found by the tester of the connectors. The date moved only after a round trip with no command. Marks now move it in a stream. [This account](bridge-broker-crash-sends-refused.md) has the design.

Test: in tests/e2e/test_bridge_faults.py, `test_commands_are_dated_in_a_stream_that_never_pauses_for_a_round_trip`.
