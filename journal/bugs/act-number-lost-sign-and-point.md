# "valve -10" set the valve to 10

**Found by** the tester of the actuators. The program got `5` for "valve .5" and `10` for "valve -10", and both were confirmed.

**Cause.** An action was read as a name. A name loses a dash at its start, and all punctuation between two words was skipped.

**Fix.** A number keeps its sign and its point, in text, in JSON and in `--actions`, where `-10` and `10` had been one action. After the topic, a colon no longer ends a word of figures, which had made 12 of "12:30".

**The first fix went too far,** as the tester of the fixes showed: it refused "fan 0:stop", passed "40:ramp=5" whole, and made .5 of "valve ...5". Now a colon is kept only among figures, and only a lone point is a number's.

**Tests.** `test_a_number_keeps_its_sign_and_its_point` and `test_no_other_number_passes_for_a_listed_one`.
