# revoke and successor gave up entries without a word

Found by the project's own record. Revoking could shut out the last copy of an entry, and a successor drops all past one node's log.

**Cause.** Neither looked at what the node knew itself to lack.

**Fix.** `revoke` waits for the console's gap to fill, and `successor` names the entries and refuses. Each has an option to go ahead.

**Cost.** Damage that no node has noticed, and entries that the chosen node never heard of, cannot be seen.

**No fix is possible for those.** A relay that stops before a command is sent has the same folder whether the mesh then accepts that command or burns, and in the second case `successor` must go ahead. A running node already takes any longer log of its history that it hears.
Refusing while the node has commands that are not yet in order was considered and not tried: nearly every stopped mesh has some, so the refusal would tell nothing. Expected to fail: `test_a_successor_loses_no_accepted_command`.

**Test.** `test_nobody_is_revoked_unasked_while_the_console_lacks_an_entry`, `test_a_successor_gives_up_no_entry_unasked_that_its_node_knows_of`.

## Entries that another survivor has

`successor` sees one log, but every survivor passes through `install`. That now reads the data folder beside the old bundle, and refuses a successor's bundle if its log is the longer, or cannot be read.
Moving the folder aside gives those entries up, so there is no option for it. The manual now has that step after the installation; with the old order of steps nothing is checked. Entries that only lost units had stay lost.

At first it compared only lengths, so the other side of a fork passed if it was no longer, as the tester of the tools' fixes showed. It now also looks for the unit's last shared entry, by hash, in the successor's log. That costs one reading of the file on each unit.

**Tests.** `test_a_successor_is_not_installed_unasked_on_a_unit_with_a_longer_log`, `test_a_successor_is_not_installed_unasked_on_a_unit_with_a_shorter_log_of_another_history`.
