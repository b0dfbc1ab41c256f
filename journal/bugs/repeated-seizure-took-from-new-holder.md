# A repeated seizure took a sector from a truck that was flying

The tester of a crew's jobs repeated `seize` after code 4, when another crew had seized the sector meanwhile. Both were told to fly.

**Cause.** The console filled in whoever held the sector by then. Only the page said what its crew had seen.

**Fix.** A seizure needs `after` once the sector has had a second holder. All three clients can give it.

**Tests.** `test_a_seizure_takes_only_from_the_holder_that_its_crew_saw`.
