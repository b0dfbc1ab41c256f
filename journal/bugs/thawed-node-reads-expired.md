# On a simulated medium, a thawed node calls a live command expired (open)

**Found by** the tester of the record. A relay was frozen for 16 s, and a reader that was there at the thaw got `expired` for a command with an hour to run. It held on a modem, whose clock never stops.

**Cause,** by reading: the [12 s that a reader waits](doubted-expiry-holds-later-commands.md) begin on the medium's stopped clock, which then jumps by the freeze. For followers this is a regression of that limit, kept because a "close" could be held back for good.

**Not fixed, and nothing has been tried.** The spell should begin only while the radio keeps time.

**Test.** `test_a_reader_that_is_there_when_its_node_thaws_is_not_told_that_a_live_command_has_expired`, expected to fail.
