# A register that was ahead of its mesh could never revoke again

Found by the second tester of the operator's tools. `go-on` lost a finished revocation, and every later `revoke` ended with 4.

**Cause.** An order that the register had once seen in force was never offered again, and later ones name it.

**Fix.** `revoke` hands over every order that the console lacks. If the key is lost too, it signs a new one: pages signed afresh could mix with surviving ones of another layout.

**Cost.** Bundles that are written before that run are deaf until it has ended.

**Test.** `test_a_revocation_that_the_mesh_has_lost_is_sent_again`.
