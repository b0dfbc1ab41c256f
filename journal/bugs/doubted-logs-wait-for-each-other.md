# Logs whose gaps completed each other waited for ever

**Found by** a reader of the cure for refills from strays. It was never released.

**How it showed.** With no whole log left, each of two nodes held what the other lacked, and neither delivered again.

**Cause.** A node serves no entry before a gap until a fetched one has followed it, and it fetched only for its first gap.

**Fix.** A refill that has stood for 15 s asks by turns for the entry after its latest run in doubt. If that follows, the run is served. The latest entry that nobody serves is followed by one that somebody does, so this ends whenever the logs hold every entry between them.

**Tests.** `DoubtedRuns.…`, and `Either/Outpost.TwoLogsWhoseGapsCompleteEachOther…`.
