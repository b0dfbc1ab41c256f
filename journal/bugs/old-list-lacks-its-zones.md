# `log --to` misses an earlier release's list whose zones' names had no room

**Open.** Listed as a known issue. The test is `RosterAtNode.OpenBugAListOfAnEarlierRelease…`.

**Why it stays.** Such an entry has its targets and some of its zones, and no mark that others were cut. Take a list for north and south that lost "south", and one for north alone, where south's members are in north too. They are the same bytes. Counting every zone of every member would list commands that were never sent to it, and the entry has no link under that zone by which a search could find it.
