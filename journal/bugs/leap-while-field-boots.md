# A leap of mesh time while the field booted misled a new or rezoned gate

**Found by** the tester of the core's fixes, on real processes. A unit that kept its time through one power cut, out of range, returns during a second cut of 1 s.

- A swapped gate read `before_installation` false for an "open" given 20 s before its installation, and opened (5 of 6 runs).
- A gate that had started in its new zone, out of reach, missed that zone's "close": no targets, verdict `applies` (4 of 4).

**Cause.** Both dates looked for a told break, or for a run of time that began late. But the returning unit vouches for the whole field with its run from the founding, and no boot can tell the leap from the time that it was off.
The first guess, that the run began at a view just before the leap, was wrong: a trace showed it at 0.

**Fix, of the installation.** It goes by the node's own clock alone. Every leap of that is taken off the folder's age, with or without trust, and is saved no later than the time that it led to. A ninth leap merges the oldest two, so restarts push none out.

**The same mistake elsewhere.** A gate that was cut off during a leap placed it at its own return, so a command stamped meanwhile passed for new. A leap is now placed at the commit point.

**Fix, of the zone.** The gate's own clock says nothing here: it leaps after any restart. But a voter that lived through a leap tells of it. So the start is counted back only if most voters are the boots that the gate's disk names.

**Cost.** One small write at a boot. Time that a unit was off never counts towards its age, so a command that waited at its console for longer than a new unit has been on reads `before_installation`.
If most voters restarted or were replaced while a unit was being moved, what its new zone was told meanwhile names it as `unknown`. Nothing changes on the air, or in the form of a record.

**Not changed.** `last_leap` still shows no such leap.

**Tests.** `AgeStory.ACommandThatWaitedIsOlderThanANewUnitIfTimeLeapsAsTheFieldBoots` and the one after it, and `ZoneLeapStory.AUnitMissesNothingIfTheLeapComesWhileTheFieldBoots`.
