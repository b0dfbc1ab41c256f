# A sorted sheet ran half a plan

The tester of the outside world sorted a sheet together with its header. The steps above the header were never sent, and `run` ended with 0.

**Cause.** Up to 50 rows above the header passed for titles, whatever they held.

**Fix.** Every table refuses a row there that fills three of its columns, or has a number in the first and more. It also refuses a second header with other columns. A plan refuses a start whose title has a unit in another script.

**Tests.** `CsvReader.NoRowIsTakenForATitleOrReadByAnotherTablesHeader`, `Plans.ASheetThatMayMeanSomethingElseIsRefusedWithItsCause`.
