# After a console's swap, new commands ended `unsent` for three days

**Found by** the tester of the commands. An urgent command had cancelled 900 keyed ones. On the console's next disk, 70% of new keys without `first_try` were not sent.

**Cause.** The Bloom filter of [an earlier fix](cancelled-command-is-sent-from-another-disk.md) was full, and counted for 72 hours all the same.

**No exact way.** The urgent entry is all that is sure to outlive the disk, and it has 2,880 bits for a queue of 8,192 keys. Further entries could hold them, but would reach applications as commands, and the disk can be lost before they go.

**Fix.** A filter that would name over one new key in 18,000, which takes some 120 keys, ends 5 minutes after the search. That end is saved, so a restart does not renew it.
It counts from the search and not from the urgent command, since clients retry when the console is back, which may be hours later.

**Still open.** In those minutes a new key without `first_try` can be `unsent`, unless it is urgent. After them, the retry of one of those cancelled commands is sent.

**Tests.** `RetryAfterBacklog.ACrowdedFilterCountsOnlyForMinutes...` and `AFilterThatCanTellLastsAsLongAsTheKeys`. The two `RetryAfterBacklog.OpenBug...` are expected to fail.
