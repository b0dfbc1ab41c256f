# A Thai zone of 30 bytes could no longer be commanded

The tester of zones and keys upgraded a mesh whose zone has a letter that folds into two. Commands got 400, and `provision` refused the roster.

**Cause.** The limit of 32 bytes was checked after folding.

**Fix.** A name, zone or subject that only folding would make too long keeps the spelling of earlier releases.

**Cost.** In such a name, only A to Z are folded.

**Test.** `test_a_zone_that_folding_would_make_too_long_can_be_commanded`.
