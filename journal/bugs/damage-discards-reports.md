# Damage to a gate's records lost its unsent "done"

**Found by** the fixer of the commands, from a lead. A gate that is cut off reports `done`, and next starts with damaged records. Its console reads `delivered` for good, and the application, which was told that its report was saved, never repeats it.

**Cause.** A regression. A damaged node may refill another history, in which the same index is another command, so it discarded its reports.

**Fix.** The record carries the mark of its last entry. A node whose log is shorter than that keeps the reports aside, across restarts and further damage, and makes them again once the log has that entry with the same mark.

**Cost.** Up to 256 unicasts after such a refill, and one read of an entry for each save of the record.

**Left.** Reports in a record that is itself lost, or that an earlier release wrote last, or whose entry is skipped by a start at the present. The receipt then stays `delivered`, which is true.

**Tests.** `ReceiptStory.AReportThatHadNotLeft…`, `Receipts.AfterDamageAReportCountsOnly…`.
