# A sound mesh that refused a needless order to go on stopped for good

**Found by** the tester of the order. The cut around a relay healed just before its order took effect. All nine voters ran, and nothing was accepted again.

**Cause.** The voters' objections voided the order, but left the stand-in's proposal chosen, and no voter acts while one is.

**Fix.** A stand-in's own proposal lapses with its order, and is then refused. No voter's proposal is ever forgotten.

**Test.** `LapsedGoOnStory.TheMeshResumesWheneverItHearsOfANeedlessOrder`.
