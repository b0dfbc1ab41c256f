# `--update-register` made a relay the console that it once was

Found by the tester of the operator's tools. The recipe's `--rename` was then refused.

**Cause.** Roles were taken from all the mesh's orders, and no order shows that a console became a relay.

**Fix.** They are taken only from the orders that the copy lacks. If both changes came after the backup, the register still cannot know, and `provision` asks for `--replace`.

**Test.** `test_a_console_that_was_made_a_relay_stays_one_when_the_register_is_updated`.
