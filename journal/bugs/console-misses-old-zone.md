# A console's filter and conditions missed commands to a unit's old zone

**Found by** the developers, who listed it as a known issue.

**Cause.** A console dated a unit's move by its own new bundle. The unit moves when it gets its own, which may be days later or earlier.

**Fix for conditions.** The target looks at its own zones as it judges the entry. If a command to one of them lies inside the condition, which did not cover it, the verdict there is `unknown`. Entries that were judged before keep their verdicts.

**Fix for the filter.** A console refuses to filter by a unit that has moved, once the log has a command to any zone. If its folder began with a revised roster, any unit may have moved.
Listing both zones would give commands that the unit never had, and a census tells only that a unit has its bundle, not since which entry.

**Cost.** Such a filter must be asked of the unit itself, for good. After a change of the roster, a new or wiped console is in that respect like a relay.

**What is left.** A console that is upgraded with a revised roster filters as it did before. The table of units still picks a unit's last command by the console's own dates.

**Tests.** `ZoneStory.NorOneThatMissedACommandToTheZoneOfItsOldBundle`, `ZoneStory.AConsoleFiltersOnlyByAUnitThatItKnowsNeverMoved`.
