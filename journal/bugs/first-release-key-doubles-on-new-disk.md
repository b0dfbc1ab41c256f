# On a new disk, the retry of a key of the first release is a second command

**Found by** the developers, and at first only noted in the manual.

**Cause.** That release kept keys on the console's disk alone. Its entries have no tag.

**No console can tell.** Take two pasts: the first release sent "open" under the key `a`, or under the key `b`. Then the disk is lost, and a client submits "open" under `a`.
Every surviving byte is the same in both. The first needs no second entry, and the second needs one.

**Fix.** So it says so: the command is `in_doubt` if another disk of its console sent the same words with no tag.
That was first turned down, since a later command with no key looks the same, and would stop every new "close" to a gate that was ever closed so. Four bounds make it rare: the mesh predates format 4 or has inherited the entry, the entry has no proof, it may be under 72 hours old, and the client has not said `first_try`.

**Considered.** Publishing the old keys at the upgrade does nothing for a disk that is lost before.

**Test.** `RetryOfFirstRelease.*`.
