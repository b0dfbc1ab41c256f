# A state's age leaves out a power cut

**Found by** the tester of the clients. After 60 s off, the table said "closed", 27 s ago, of a gate that was reported open 75 s ago.

**Cause.** A recovered receipt carries its state, and `Census::age_of` subtracts mesh times, which stood still.

**Fix.** A receipt's state from before this boot has no age. The cost: after a plain restart it reads unknown too, until the next census.

**Test.** `Boundary.APowerCutMakesNoStateYoung`.
