# An overlay root brought `founder-entry` and `act`'s old file back

**Found by** the tester who looked at public reports. The data folder was on the card, as the node demands, and the rest was in the overlay. Emptied founders began a second log, and one command sounded a siren at every boot.

**Cause.** Only the data folder was checked.

**Fix.** A node with a real radio also refuses a bundle in memory while that has a founder's entry. `act` and the bridge refuse a folder in memory, unless their node's data folder is there too, which only a simulated one may be. The tools refuse a register under such an overlay. One in plain memory is allowed, since no old copy of it can come back unseen.

**Cost.** A unit that is set up that way no longer starts until it is mended.

**Tests.** `test_real_radios.py::test_each_folder_whose_writes_must_last_is_checked`.
