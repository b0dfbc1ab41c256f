# A restored register counted roster revisions again

Found by the second tester of the operator's tools. One change behind, it gave a revision out twice, and a zone was falsely confirmed. Two behind, every console that it wrote stayed outdated.

**Cause.** The revision was a count in the register.

**Fix.** It is the greater of that count and the seconds since 2025. A register that is restored beside later bundles takes their names first.

**Cost.** A revision takes four bytes on the air. A laptop whose clock is behind the last change falls back on the count, so `--update-register` notes the mesh's highest revision, and the next `--rename` passes it.

**Test.** `test_a_restored_register_gives_out_no_revision_twice`, `test_a_register_restored_beside_later_bundles_takes_no_zone_back`, `test_a_restored_register_overtakes_the_mesh_though_the_clock_is_behind`.

## With a clock that is behind

A known issue of the developers' own. Without `--update-register`, such a laptop gave the revision after its backup's a second time.

**Fix.** A copy whose clock is over a minute behind its revision leaps by 1,024 and a random number below 65,536. So it passes what the original has counted meanwhile, and meets another copy once in 65,536 times.
Refusing was rejected: a mesh that is down could then get no replacement. The original still counts by one, or each change would take it further from the clock.

**Cost.** Revisions may then be 18 hours further ahead of a true clock. Which of two such copies is the later is left to chance, until `--update-register`.

**Test.** `test_two_rosters_share_no_revision_though_the_clock_is_behind`.
