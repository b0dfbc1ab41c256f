# After a console's swap, new commands ended `unsent` for three days

**Found by** the tester of the commands. An urgent command had cancelled 900 keyed ones. On the console's next disk, 70% of new keys without `first_try` were not sent.

**Cause.** The Bloom filter of [an earlier fix](cancelled-command-is-sent-from-another-disk.md) was full, and counted for 72 hours all the same.

**First fix, undone.** A crowded filter ended 5 minutes after the search. New keys were still dropped in those minutes, and after them the retry of a cancelled "open" followed the urgent "close".

**Fix.** As it stamps such an urgent command, the console queues lists of the keys, as entries with an order's mark, which no application acts on. Each answers for a range of keys, and another disk uses the filter only for those that no list has covered. The filter lasts as long as the keys again.

**Cost.** An entry of 1 KB, and a ticket, for each 192 cancelled keys, if there are over 64. That is 43 for a full queue. Later routine commands wait behind them.

**Still open.** If the disk is lost after the urgent command has gone and before its lists have, the filter alone decides, for 72 hours. No retry is sent, but a new routine key without `first_try` can be `unsent`.
One entry's 2,880 bits cannot tell 8,192 keys from all others. Sending the lists first would be exact, but would put up to 43 KB before an urgent command, on a field that is already overloaded.
That `unsent` is true: the log lacks the command, and the console will not send it. The loss is one of availability, and `first_try`, urgency or other words get past it.
The lost disk alone knew which keys were cancelled, so the next one must either hold back a new "open" or risk an old one after the "close". Sending the lists before routine commands would only narrow the window, and was not built.

**Tests.** `RetryAfterBacklog.*`, `test_overtaken_keys.py`. `RetryAfterBacklog.OpenBugANewKeyIsSentThough…` is expected to fail.
