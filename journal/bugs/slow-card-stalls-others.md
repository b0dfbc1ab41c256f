# One console's slow write stalls the others (open)

**Found by** the testers of the disks and of the order. A console whose card is slow now and then held the others' commands up for 3 to 4 s.

**Cause.** A console's clock cannot pass a stamp that it has not saved, and nothing foresees one slow write. A card that is always slow can be foreseen, and its console stamps ahead.

**Not fixed, and nothing has been tried yet.** Testimony after a power cut rests on that rule.

**Test.** `OpenBug.AConsoleWhoseCardIsSlowNowAndThenDelaysNobodyElse`.
