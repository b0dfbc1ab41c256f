# A start of "1.000" closed a gate after one second

The tester of the outside world saved a plan from a spreadsheet that groups thousands with a point.

**Cause.** Plans read that cell by themselves, past the table's own checks.

**Fix.** They use the table's whole numbers. They also refuse a cell whose second half has slipped into a column of notes, and a row that is commented out with `--`.

**Tests.** `Plans.ASheetThatMayMeanSomethingElseIsRefusedWithItsCause`.
