# A revoked unit can replay old commands to a wiped node (open)

A known issue of the developers' own. A node that has lost its disk falls back on its bundle's key, which the thief has too. He can then give it a log of true commands, and end that log at an old "open".

**Why no node can tell.** It has only its bundle, and what it hears. With a revoked console in reach, all of that is as it would be in a mesh that had revoked nobody. So it must be given something that is later than the revocation.

**Tried.** The node kept its newest key in its bundle's folder. On real processes, a relay whose data folder was emptied then started on the new key. It was taken out again, for two reasons.

- A mesh can lose an order, to `go-on` or to old disks, and emptying the folders is the remedy. A node that kept the lost key is ahead of its mesh for good. `test_a_revocation_that_the_mesh_has_lost_is_sent_again` failed so: its console held the key without the order, and `--update-register` refused it.
- A card that is lost takes that file with it.

A challenge that a console must sign would stop a revoked relay, though no revoked console. A wiped node would then prove nothing while the consoles are off. That was not built.

**What works.** `provision --replace` writes a bundle with the key that the mesh is known to have reached. A unit that is given that one never opens the thief's frames.

Test, expected to fail: `Proofs.OpenBugAnOldCommandIsNotAuthenticInALogThatARevokedUnitMakesUp`.
