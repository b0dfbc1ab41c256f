# `install` wanted the inherited log for good

**Found by** the tester of `act`'s rewrite and the tools' fixes. On a unit of a successor, a later bundle of the same mesh was refused unless that log lay beside it.

**Cause.** The check of data folders that were set aside ran at every installation.

**Fix.** It runs only if the unit changes its mesh.

**Test.** `test_a_unit_of_the_successor_takes_its_later_bundles_without_the_inherited_log`.
