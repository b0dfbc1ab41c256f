# On a simulated medium, a thawed node calls a live command expired

**Found by** the tester of the record. A relay was frozen for 16 s, and a reader that was there at the thaw got `expired` for a command with an hour to run. It held on a modem, whose clock never stops.

**Cause:** the [12 s that a reader waits](doubted-expiry-holds-later-commands.md) begin on the medium's stopped clock, which then jumps by the freeze. For followers this is a regression of that limit, kept because a "close" could be held back for good.

**Fix.** The limit applies only to the node's own doubt. A reader that waits for the medium's clock to run again is not timed by that clock. It costs nothing.

**Test.** `test_a_reader_that_is_there_when_its_node_thaws_is_not_told_that_a_live_command_has_expired`.
