# `require_proof` was ignored with targets

The tester who checked a record of requests asked for a proof on a long claim with a target. It got MACs, so no other console could authenticate it.

**Cause.** The demand counted only where the command would have had no proof at all. **Fix.** It always brings a signature, and so a second frame.

**Test.** `Proofs.AProofThatItsSenderDemandsHoldsEverywhereThoughItHasATarget`.
