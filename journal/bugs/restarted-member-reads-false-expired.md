# A restarted console called a live command expired for a few seconds

**Found by** the tester of the record, at 2 of 40 restarts with 30% loss and 4 commands a second. It is the rest of [follower-reads-false-expired](follower-reads-false-expired.md).

**How it showed.** A follower, and a plain read after `caught_up`, got `expired` for up to 3 s, with a year to run. A follower is told only once.

**Cause.** The view that admits the console can come before any hello that offers it the time. That view vouches only for stamps after its start, but it released the readers.
A node whose clock had just leapt, or that had given up its trust, released them too.

**Fix.** A node that begins a run of time by itself asks for an earlier one, and a neighbour that has one answers. Readers wait meanwhile, and while the node has no trust.

**Cost.** After a power cut to the whole field nobody has an answer, so the wait ends after 10 s, or 30 s if no neighbour with trust is heard. A follower with such an entry unread gets later ones that much later. Each asking node says four to six more hellos.

**What is left.** A node that hears no answer in that time says `expired`, as it must after a power cut.

**Tests.** `AgeStory.ARestartedConsoleThatHasCaughtUpCallsNoLiveCommandExpired` and `AgeStory.AfterAPowerCutToTheWholeFieldNoReaderWaitsLongToHearOfAnExpiry`.
