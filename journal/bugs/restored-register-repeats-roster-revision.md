# A restored register counted roster revisions again

Found by the second tester of the operator's tools. One change behind, it gave a revision out twice, and a zone was falsely confirmed. Two behind, every console that it wrote stayed outdated.

**Cause.** The revision was a count in the register.

**Fix.** It is the greater of that count and the seconds since 2025. A register that is restored beside later bundles takes their names first.

**Cost.** A revision takes four bytes on the air. A laptop whose clock is behind the last change falls back on the count, so `--update-register` notes the mesh's highest revision, and the next `--rename` passes it.

**Test.** `test_a_restored_register_gives_out_no_revision_twice`, `test_a_register_restored_beside_later_bundles_takes_no_zone_back`, `test_a_restored_register_overtakes_the_mesh_though_the_clock_is_behind`.
Without `--update-register` such a laptop can still repeat a revision: `test_two_rosters_never_share_a_revision_though_the_clock_is_behind`, expected to fail.
