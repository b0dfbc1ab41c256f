# The page showed the bytes of orders and key lists as sent commands

**Found by** the developers, who had it as a lead.

**Cause.** The page hid such a payload in the log, by its verdict. A ticket has no such verdict, so the list of sent commands printed it.

**Fix.** The list knows them by the order's mark, shows no payload, and says "for the mesh itself", as the log does.

**Test.** `test_what_a_console_sends_for_the_mesh_itself_shows_no_bytes`, with an order. A list of keys has the same mark.
