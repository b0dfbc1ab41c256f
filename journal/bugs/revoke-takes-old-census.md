# `revoke` refused the first change of key on an old census

**Found by** the test of an upgrade under load, in one run of several. Every unit had its bundle from `--add-authority`, and `revoke` ended with 4, naming two of them as keyless.

**Cause.** A console gives its last census if that is recent, and it now calls one by itself after a roster is revised. That one fell in the middle of the installations.

**Fix.** If units show no keys, `revoke` waits for the next census before it refuses.

**Cost.** A rightful refusal takes up to a census longer.

**Test.** `test_the_key_does_not_change_while_a_unit_lacks_its_authority`, which no longer waits for a new census itself.
