# A relay's filter left out commands to a zone

The tester of the clients ran `log --to 3` at a console and at another relay. The relay gave "open" without the later "close", and exited with 0.

**Cause.** A relay's directory holds only itself, so every other unit seemed to be in no zone.

**Fix.** Once its log has any command to a zone, a relay refuses to filter by another unit, and ends a follower that does. A mesh without zones loses nothing.

**Test.** `test_a_relay_does_not_filter_by_a_unit_whose_zones_it_lacks`.
