# On a new disk, the retry of a key of the first release is a second command

**Found by** the developers, and at first only noted in the manual.

**Cause.** That release kept keys on the console's disk alone. Its entries have no tag.

**No fix is possible.** Take two pasts: the first release sent "open" under the key `a`, or under the key `b`. Then the disk is lost, and a client submits "open" under `a`.
Every surviving byte is the same in both. The first needs no second entry, and the second needs one.

**Considered.** Calling such a command `in_doubt` if the log has an untagged entry with its words. A later release's command with no key looks the same, so that would stop every new "close" to a gate that was ever closed so.
Publishing the old keys at the upgrade would take entries that applications read as commands, and does nothing for a disk that is lost before.

**Test.** `Retry.OpenBugAKeyOfTheFirstReleaseHoldsOnAnotherDisk` is expected to fail.
