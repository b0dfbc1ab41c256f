# No new console could join after `go-on` had given up a change of key

**Found by** the tester of the last fixes. The only console revoked a unit, and was lost with the voters. Four relays that had been off went on with the old key. Every new console had only the given-up key, so nobody could send again.

**Cause.** `revoke --update-register` saw that the mesh lacked the order, but saved the register before it lowered the count of confirmed orders. Until keys were tied to their history, a returning unit could hide this.

**Fix.** The lower count is saved. A new bundle then has the mesh's key, and brings the orders.

**A second cause,** found from a lead on real processes. The register keeps only its last confirmed key. Where the survivors had key 1 and key 2 was given up, a new console got keys 0 and 2, and was deaf. The update now works the mesh's key out again from its order. That costs nothing.

**Test.** `test_an_update_gives_new_units_the_key_of_a_mesh_that_has_lost_a_revocation`, with and without an earlier change of key.
