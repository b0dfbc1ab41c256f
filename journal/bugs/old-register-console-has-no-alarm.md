# A console from a register with no authority had no alarm

**Found by** the tester of the authority. A console that was added from a backup older than `--add-authority` sent commands that were `forged`, and said nothing.

**Cause.** Its bundle had no keys, like every bundle of a mesh that has no authority.

**Fix.** Such a bundle is marked as a keyless addition, and the console raises an alarm and refuses commands once it sees that the mesh has proofs. That first shut out sound consoles too:
[the account of that](added-console-shut-out-by-add-authority.md) has the narrower rule, what it leaves open, and the tests.
