# A relay's filter left out commands to a zone

The tester of the clients ran `log --to 3` at a console and at another relay. The relay gave "open" without the later "close", and exited with 0.

**Cause.** A relay's directory holds only itself, so every other unit seemed to be in no zone.

**First fix.** Once its log had any command to a zone, a relay refused to filter by another unit. The tester of the clients' record then found the filter refused in plain use.

**Fix.** While the roster is the first, a relay's bundle lists every unit's zones, by id. After a change the refusal is the only true answer: the relay is not installed again for others' moves, and could not date them.
A console that had heard of a later roster made the same mistake, and now refuses too.

**Cost.** Up to some 60 KB in each relay's bundle at 600 units, which also shows a thief the zones. Relays' bundles of earlier releases lack the list, and refuse.

**Test.** `test_any_node_filters_by_any_unit_until_it_hears_of_a_later_roster`.
