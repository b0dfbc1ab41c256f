# The fault search's operator looked before a stray had halted

**Found by** the fault search, on seed 971000246 of `go_on`.

**Cause.** The test was wrong. A voter had seen a founding work that `go-on` then gave up. On its return it shunned its neighbours, and halted after 70 s, as the manual says. The simulated operator empties halted units, but looked only once, at 60 s.

**Fix.** If a returned unit shuns anybody then, the look comes 30 s later. Every other run is unchanged, and so are the limits.

**Test.** `test_a_voter_of_a_given_up_founding_is_emptied_on_seed_971000246`.
