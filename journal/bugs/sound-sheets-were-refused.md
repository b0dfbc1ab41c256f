# The stricter tables refused sound plans, and dropped columns with titles in two scripts

The tester of the first fixes gave a plan a column of notes, and a roster the title `zones (ζώνες)`. The plan could not run, and the mesh had no zones.

**Cause.** The fixes for [split cells](plan-start-in-thousands.md) looked beside any column, whatever the separator. And letters of any script had come to count in every title.

**Fix.** Only the last column of a file with commas can hide a split. Titles match by their Latin letters again, and only a plan's start with an unknown unit is refused.

**Tests.** `Plans.ANoteThatNoCommaCanHaveSplitOffIsOnlyANote`, `CsvReader.NoRowIsTakenForATitleOrReadByAnotherTablesHeader`.
