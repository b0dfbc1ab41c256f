# A gate that joined a zone obeyed the zone's old command

The tester of the operator's tools moved an open gate to zone north, and restarted it. It closed, for a command that north had confirmed long before.

**Cause.** An entry names only its zone, and every reading looked the unit up in today's bundle.

**Fix.** `ZoneHistory` saves each spell of a unit in a zone. A spell begins at the stamp at which the node first started with the bundle, and ends with the
last entry that it had delivered. One date for both ends was the first plan, but a gate that is carried to another post would then obey what its old zone
was told while it was on the truck. A reader waits at an entry of the new zone until the date is on disk. A console keeps the spells of all units, for
its filters, its table of units and its conditions.

**Cost.** A command to the new zone does not reach a unit that has yet to start with its bundle. Its sender's receipt stays `unknown`.
A folder of an earlier release counts its zones from the start, since its entries must read as before.

A console dates others' spells by its own bundle, which was [a bug of its own](console-misses-old-zone.md).

**Tests.** `ZoneStory.AUnitThatMovesKeepsItsPastAndTakesNothingThatWasSentOnItsWay`, `ZoneHistory.*`.
