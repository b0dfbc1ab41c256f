# A reader got nothing further once an entry of a pack was lost everywhere

**Found by** the maintainers, and listed as a known issue.

**Cause.** One signature covers a pack, so its other entries waited for the lost one, for good.

**Fix.** Once the refill has stood for a minute, they read `unknown`, and the reader goes on. An inbox owes them, and gives them again if the entry does come. Giving up at once would have made readers pass over commands that a refill proves a second later.

**Test.** `test_cut_off_units.py::test_a_reader_goes_on_from_a_lost_entry_that_shares_its_signature_with_the_next`.
