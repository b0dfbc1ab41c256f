# A repeated `sign-off` lets a needed vote go (open)

The tester of the tools signed a console of a mesh of four off, and left it on. A relay died. A second `sign-off` said that the console could be switched off, and the order then stopped.

**Cause.** Only the first sign-off changes the view, and that is what shows a dead voter. A repeat reads signs that can be a minute old.

**Not fixed, and not yet tried.** The repeat should have the voters answer before it ends with 0. Signing on and off again would do that, but would lose the list of commands that the first one gave up.

**Test.** `test_a_repeated_sign_off_knows_of_a_voter_that_has_died_since_the_first`, which is expected to fail.
