# A gate that could not date its move took its new zone's earlier commands

**Found by** the developers, as the cost of the fixes for [a damaged card](damaged-card-drops-zone-commands.md) and [a second start](rezoned-gate-dated-by-second-start.md). A restart of the field while the gate was cut off did the same.

**Cause.** The date is lost with the disk, and no clock runs between two boots. Each earlier fix chose a guess: the first missed a "close", and the second obeyed an old one.

**Fix.** A spell in a zone has an earliest and a latest start. An entry between them names the unit, with the verdict `unknown`, which no program that follows the manual acts on. The example gate reports it as failed, so its sender hears.
Uptimes are saved and added up, so the doubt is only as long as the unit was off. A new field was weighed, but released programs would not have heeded it.

**Cost.** A bundle does not say whether its own unit moved. So with a later roster than the first, any new or wiped folder reads its zones' earlier commands as `unknown`, and waits at later ones until it has heard the mesh.
An undated unit makes a small write each second at first, and ever more rarely. A folder of an earlier release reads as it did.

**Tests.** `ZoneHistory.AUnitThatMovedAndThenLostItsRecordTakesNoOldCommand` and the three after it, `ZoneStory.AUnitThatRestartsBeforeItIsHeardTakesNothingThatWasSentOnItsWay`, `ZoneStory.AUnitThatMovedAndIsWipedTakesOnlyLaterCommands`.
