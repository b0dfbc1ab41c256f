# A target told "done" before it had saved it

**Found by** the tester of the disks. On a full card "done" got 503, and the console showed `done`. After a restart "failed" was taken as the first report.

**Cause.** `ReceiptWriter::report` put the outcome among those that are sent, and queued the write beside it.

**Fix.** A report waits in a list of its own until its write is durable. Only then does it join the sheet that unicasts, floods and the census read. Waiting for the newest write instead would starve a busy target.

**Cost.** One sync before each receipt.

**Test.** `Receipts.AReportIsToldToNobodyUntilItIsSaved`.
