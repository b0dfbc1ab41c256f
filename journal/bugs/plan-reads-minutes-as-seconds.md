# Rosters were misread in silence

Found by the tester of other projects' failures. `30'.617` was read as seconds, two UTM zones as one grid, a receiver's `Zone` as the units' zones, and `1.200` as 1.2. A name in Windows-1252 erased the one that the mesh had.

**Cause.** Each reader took the first meaning that fitted.

**Fix.** Navigators' minutes are read rightly, and `zones` goes before a receiver's `Zone`. The rest is refused with its line and cause, as are minutes in their own column and two columns of ids that differ. The code page of a name is not guessed. An unfit name changes nothing.

**Cost.** Some rosters must be saved again. Nothing in a file tells a grid in feet from one in metres, so `plan` refuses columns that name no unit. `provision` only spreads the founders by them, which any scale allows.

**Test.** `roster_test.cpp`, `test_a_name_that_cannot_be_read_erases_none`, `test_a_small_grid_in_feet_is_not_taken_for_metres`.
