# revoke and successor gave up entries without a word

Found by the project's own record. Revoking could shut out the last copy of an entry, and a successor drops all past one node's log.

**Cause.** Neither looked at what the node knew itself to lack.

**Fix.** `revoke` waits for the console's gap to fill, and `successor` names the entries and refuses. Each has an option to go ahead.

**Cost.** Damage that no node has noticed, and entries that the chosen node never heard of, cannot be seen.

**Test.** `test_nobody_is_revoked_unasked_while_the_console_lacks_an_entry`, `test_a_successor_gives_up_no_entry_unasked_that_its_node_knows_of`.
