# Cards that lose all of a short boot make every voter blank

**Open.** Found by the tester of the order. The power fails again just after the order has resumed, and the relays' cards lose that whole boot. The order then stands until `go-on`. The test is `OpenBug.TheOrderResumesIfTheRelaysCardsLoseAllOfAShortBoot`.

**Cause.** A console brings a view that names boots which no card lists.

**Not built.** A card that lists the boot of the view before could count as restarted. But a backup from any time in that view looks the same, so five cards that are known to be old could then make a quorum. That weakens the rule for old disks.

**Two situations that look alike.** In both, the power is cut in view V, the field boots, and a console learns the next view W.

1. The power fails again at once, and the relays' cards lose that boot.
2. That console is switched off. W works for a day with another console, which then drives out of range with its log. The relays get back the copies of their cards that were made during the first cut.

Every byte on the relays' cards, and on the first console's, is the same, and no unit has a clock that ran meanwhile. Resuming is right in the first. In the second it gives a day's indexes to other commands, though a node in reach knew that the disks were old, which is the case that the guarantees call safe. So no rule can resume by itself, and the guarantees now say that the order waits for `go-on`.
