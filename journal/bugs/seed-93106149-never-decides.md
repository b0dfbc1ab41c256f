# Five nodes go on deciding for over three minutes

Found by the fault search, in 1 of 15,000 fresh seeds. One voter was wiped, and a console that votes came back with an old disk. 180 s after the heal all voters have answered, six messages are held but not stable, and the view has not ended. No wrong answer was given.

Open. The cause is not known, nor whether it ends later, nor which change brought it.

Test, expected to fail: `test_the_fault_search_recovers_on_seed_93106149`. It depends on its seed, so a change on the air can make it pass with nothing mended: keep its plot first.
