# A console's filter and conditions missed commands to a unit's old zone

**Found by** the developers, who listed it as a known issue.

**Cause.** A console dated a unit's move by its own new bundle. The unit moves when it gets its own, which may be days later or earlier.

**Fix for conditions.** The target looks at its own zones as it judges the entry. If a command to one of them lies inside the condition, which did not cover it, the verdict there is `unknown`. Entries that were judged before keep their verdicts.

**Fix for the filter.** A console refuses to filter by a unit that has moved, once the log has a command to any zone. If its folder began with a revised roster, any unit may have moved.
Listing both zones would give commands that the unit never had, and a census tells only that a unit has its bundle, not since which entry.

**That refused too much,** as a review found: `emberline log --to gate-7 --tail 5` failed for good at every replacement console. Now a read is refused only if it spans a command that the node cannot place.
For a moved unit those are the commands to the zones that it left or joined, and for a folder that began revised those to any zone. The doubt ends with the stamp at which a census showed the unit's present zones, which is saved.

**Cost.** A console with such doubts calls a census by itself, once it has caught up, a minute later, and then whenever its uptime has doubled, until every such unit has answered with its bundle. Older commands to zones must be asked of the unit itself.

**What is left.** A console that is upgraded with a revised roster filters as it did before. The table of units still picks a unit's last command by the console's own dates.

**Tests.** `ZoneStory.NorOneThatMissedACommandToTheZoneOfItsOldBundle`, `ZoneStory.AConsoleFiltersOnly...`, `ZoneStory.AConsoleListsAMovedUnitsCommands...`, `ZoneStory.AReplacedConsoleDoubtsOnly...`, and `test_a_console_refuses_only_the_reads_that_span_a_command_it_cannot_place`.
