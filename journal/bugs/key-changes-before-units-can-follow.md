# `revoke` changed the key without looking at the field

Three known issues of the developers' own.

- Run before the voters had their bundles from `--add-authority`, it stopped the order.
- On an old register it ended with 0, and the relays that the copy lacked were shut out.
- It shut out the last sound copy of an entry whose damage elsewhere nobody had noticed.

**Cause.** It handed an order and its key over together, and went only by the register and the console's status.

**Fix.** The order goes first. Then it takes a census, in which units say whether they have keys. It ends with 4 while one has none, and gives wraps to the units that the register lacks. Those are kept apart from the registered, since their roles are not known.
Then it reads the console's whole log, which finds and refills what is damaged there.

Letting a unit object to a key would have been quicker, and would have let a thief object too.

**Cost.** The key changes later by a census, and by the reading of the log. One run on 600 idle processes with zones and a short log took 97 s in all. A stolen relay keeps its powers meanwhile. If `revoke` is interrupted in that time, the key changes only when it is run again.

**Left open.** A unit that is off, or that the census misses, is not seen. A console that started at the present cannot vouch for the entries that it skipped. A key that a console's bundle brings is checked by nobody, so a register that is known to be a copy puts none there. That now covers [a copy of the whole folder](old-folder-writes-stale-zones.md).

**Tests.** `test_the_key_does_not_change_while_a_unit_lacks_its_authority`, `test_a_new_key_reaches_the_relays_that_an_old_register_lacks`, `test_a_revocation_first_takes_the_last_sound_copy_of_an_entry`.
