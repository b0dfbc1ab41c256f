# After a new disk, a key took a second, different command

**Found by** the tester of the clients: "open" under the key of a delivered "close" got 200.

**Cause.** The tag mixed the key with the fields, so the log could not show that a key was taken. From 180 bytes on it had 30 bits, so a new command could also be taken for a lost one, and never sent.

**Fix.** 40 of the tag's 46 bits come from the key alone, and the fields are compared with the entry. The old tag is still searched for.
The long tag for everybody put a command of 220 bytes into two frames. So a long first try keeps the short tag, and no first try is taken for an entry with a short one.

**Cost.** 3 to 5 bytes on a long command with a key and no `first_try`.

**Still open.** After a lost disk, the misuse of the key of a first try of 180 to 221 bytes goes unseen. Longer ones take two frames anyway, and now have the long tag. A short tag of the key alone would show the misuse,
but after 100,000 lost entries it would refuse one sound key in 10,000: that harms a correct client to catch a faulty one. `Retry.OpenBugTheKeyOfALongFirstTryTakesNoOtherCommandOnAnotherDisk` is expected to fail.
The long tag for all was tried again, on 600 nodes and seed 101. It changes little at the usual size. At 220 bytes the cost goes from 0.52 to 0.82 at ten commands a second, and the p99 from 3.4 s to 11 s at the peak, which breaks the cost promise.
The long tag up to 204 bytes was tried too, and dropped. It leaves the bug for the rest, and five stories failed that pass without it: the urgent p99 at light load was 4.6 s against a limit of 3, and the p90 during a mass refill 4.1 s against 2.
Whether the bytes did that or only the new draws was not traced.

**Test.** `Retry.AnythingElseUnderALostKeyIsRefused`, `AnotherCommandUnderALostKeyIsNotSentThoughItCameDuringTheSearch` and `KeysWhoseShortTagsClashAreTwoCommands`.
