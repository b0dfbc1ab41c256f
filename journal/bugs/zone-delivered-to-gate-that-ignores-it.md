# The console said `delivered` of a gate that was not shown the command as its own

The tester of zones and keys gave the console its new bundle first, closed north, and then gave the gate its bundle.

**Cause.** There were two. `ReceiptWriter` went by today's bundle, and not by `ZoneHistory`. And a flooded sheet vouches for a range of entries, which the
console applies to the members that its own roster gave the zone. So any later command to the gate made the earlier one `delivered`, also at a gate that
had left the zone or still had its old bundle.

**Fix.** The writer asks `ZoneHistory`, and waits for a new zone's date. Once a node knows that the roster was ever revised, its sheet's range begins after
the last command to a zone that was not its own. A request for an entry below that gets a sheet of its own, if the entry is the node's. No format changes,
and a mesh with its first roster sends what it did.

**Cost.** In a revised mesh one flood no longer makes up for all lost receipts, so some take a request and a flood more. A flood reads up to 256 entries.

A gate with its first bundle learns of a revision by a notice, and could vouch wrongly until that came. So a sheet now says whether its range minds zones, in about two bytes, and a console with a later roster takes no other for a zone.

**Tests.** `ZoneStory.ASenderHearsNothingOfAUnitThatIsNotShownTheCommandAsItsOwn`, `ZoneStory.AnOutdatedConsoleHearsNothingOfAUnitThatHasLeftTheZone`,
`Receipts.NoSheetCoversACommandToAZoneThatAConsoleMayWronglyThinkItsWriterIsIn`, `Receipts.AUnitThatHasNotHeardOfALaterRosterVouchesForNoZoneOfThatRoster`.
