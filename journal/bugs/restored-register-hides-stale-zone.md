# A restored register hid a stale zone

Found by the tester of zones, names, proofs and the register. `provision` with no `--rename` added a relay, and gave the console the copy's old zones under the newest revision. The zone was confirmed without a member.

**Cause.** The revision followed the clock although the roster contradicted the register.

**Fix.** While it does, consoles' bundles keep the last undisputed revision, and so count as outdated. Falling back on the count for all bundles was rejected: the new relay would then outdate no console.

**Cost.** With a current register and such a roster, consoles confirm no zone until `provision` has run with `--rename` or a roster that agrees.

**Test.** `test_a_roster_that_contradicts_the_register_makes_no_console_current`.
