# A restored register hid a stale zone

Found by the tester of zones, names, proofs and the register. `provision` with no `--rename` added a relay, and gave the console the copy's old zones under the newest revision. The zone was confirmed without a member.

**Cause.** The revision followed the clock although the roster contradicted the register.

**Fix.** While it does, consoles' bundles keep the last undisputed revision, and so count as outdated. Falling back on the count for all bundles was rejected: the new relay would then outdate no console.

**Cost.** With a current register and such a roster, consoles confirm no zone until `provision` has run with `--rename` or a roster that agrees.

**Test.** `test_a_roster_that_contradicts_the_register_makes_no_console_current`.

## With part of the roster

A known issue of the developers' own. A roster of only the new rows contradicts nothing, so the stale zones got the newest revision all the same.

**Fix.** A register takes the later names of the `names.json` beside it. With none there it is a copy, and only a whole roster that agrees, or `--rename`, makes a console current.

**Left.** That missed [an old copy of the whole folder](old-folder-writes-stale-zones.md).

**Test.** `test_an_old_register_makes_no_console_current_with_a_stale_zone`.
