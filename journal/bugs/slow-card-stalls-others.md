# One console's slow write stalls the others (fixed, but for a first stall)

**Found by** the testers of the disks and of the order. A console whose card is slow now and then held the others' commands up for 3 to 4 s, each time. So did one whose card is evenly slow, about once a minute.

**Cause.** A console's clock cannot pass a stamp that it has not saved, so it stamps ahead by what a write should take. It judged that by its last two writes. So it forgot a stall at once, and never foresaw SQLite's checkpoint, which adds three syncs.

**Fix.**
- A console allows for its longest write of the last two minutes, if that took 1 to 8 s. A lone source does not, and a pause of the whole process does not count.
- On a slow card, writes are *hurried*, and the store makes no checkpoint in those. After 64 of them the console stamps nothing until it has made one unhurried write. The checkpoint now comes before the commit, so that the same write bears the sync that starts the journal over.

Both change only how far ahead, and when, a console stamps. Every message is still saved before it is sent, so the models need no new step.

**Cost.** For two minutes after a stall, that console's own commands take that much longer, urgent ones too, and one with a shorter expiry expires. With a stall of 4 s every 12 s they take 4 to 9 s, and up to 22 s while the console starts slowly after being dropped. A console with an evenly slow card rests for about four writes' time in 64, and its journal may grow to 15 MB.

**Wrong at first.** A stall was also taken for the card's new pace, so stamps went 8 s ahead, and commands waited 40 s. Stamping nothing during the whole write after a stall then cost a card that had turned slow another 2 s, and failed its story.

## Why the first stall remains

Nothing foretells it. Take the write that first puts a message M on the console's disk, and let its sync return late. A restarted console cannot tell that from a sync that returned at once, since the disk is the same. Meanwhile the clock can pass M's stamp in two ways:

- **Without M.** Later commands are then delivered with no M before them. If the power now fails and the voters' cards lose their last seconds, testimony puts M back, and the log forks. Not to testify M is no better: had the sync been quick, M may have been accepted. A second write that confirms M only moves the problem to that write.
- **With M, sent unsaved.** M is then accepted while no console's disk has it, and the same power cut loses it.

So the outcome must first be saved at another console. That is what dropping the source does, and the voters do it after 1.2 to 3 s. A console could ask to be dropped sooner, which was not tried: it would turn every stall of a second into a forced end of the view, which itself stops everyone. To allow for 4 s always would slow every command of every mesh by that much.

**Tests.** `SlowCardStory.ACardThatHasStalledBeforeDelaysOnlyItsOwnConsole`, `WriteTimerTest.*`, `StoreTest.AHurriedWriteLeavesALongJournalToTheNextUnhurriedOne`. Open: `OpenBug.TheFirstStallOfAConsolesCardDelaysNobodyElse`.
