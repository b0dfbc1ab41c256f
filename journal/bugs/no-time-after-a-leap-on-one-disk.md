# After a leap that only one disk knew of, restarted relays never caught up

**Found by** the tester of the record, with 16 nodes on KISS modems. It came with the second fix of [caught-up-too-soon](caught-up-too-soon.md), and was in no release.

**How it showed.** A console's time leapt out of range, and it was switched off there. It later booted in the field while one relay was out of range. Once that relay was back, every relay without a vote that restarted had no mesh time, and answered reads with 503.

**Cause.** Every node saved the console's break, but a hello with trust told only of breaks that the node had seen or heard with trust. The returning relay spread a run of time that began before the break.
So every offer looked as if it had missed the break, and a boot refused it. The boot's own warning was news to nobody.

**Fix.** A hello with trust also tells a saved break, if its run of time began before that.

**Cost.** 4 bytes in those hellos, and commands stamped up to the break have no age. A mesh with no break sends what it sent before.

The same leap also [expired commands](leap-on-one-disk-expires-commands.md).

**Tests.** `RestartStory.ARelayCatchesUpAfterALeapThatOnlyOneDiskKnewOf`, and `ARelayCatchesUpIfTheFieldPassedOneDisksLeapMinutesAgo` for the scene as it was found, in which the field now keeps its time.
