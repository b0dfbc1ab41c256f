# Cards that lose all of a short boot make every voter blank

**Open.** Found by the tester of the order. The power fails again just after the order has resumed, and the relays' cards lose that whole boot. The order then stands until `go-on`. The test is `OpenBug.TheOrderResumesIfTheRelaysCardsLoseAllOfAShortBoot`.

**Cause.** A console brings a view that names boots which no card lists.

**Not built.** A card that lists the boot of the view before could count as restarted. But a backup from any time in that view looks the same, so five cards that are known to be old could then make a quorum. That weakens the rule for old disks.
