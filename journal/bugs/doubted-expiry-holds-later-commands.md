# An expiry that could not be judged held every later command back

**Found by** the testers of the fixes to time and to the clients. Once reads waited for the mesh's time in place of saying `expired`, a cut-off node, or one in a paused mesh, kept an urgent "close" from its readers for as long as that lasted. It took one earlier entry with an expiry, even to another unit.
On a slowed radio, `log` also gave up before such a wait ended, and called the node unreachable.

**Cause.** A read never skips, and the wait had no end.

**Fix.** If an entry that was delivered in this boot waits behind it, the doubted one is given as `expired` after 12 s, which the manual defines as "has passed, or may have". With nothing new behind it, a reader still waits. `log` allows for the wait.

**A first cure** began the 12 s anew for a reader who had not asked for that long, so a slow poller was refused for good, as the tester of that cure found. The spell now ends only once the node has its time.
The tester of the record then found that after a power cut the old entries used that spell up, so that live commands read `expired` at once. Each entry now also waits until the next is 12 s old.

**Entries of an earlier boot** counted for nothing, as reading the code showed. So a restarted node that never got the time kept an unread "close" from its reader for good. They now count once the node has run for a minute.
One reader could also use up the 12 s of another. A follower now has its own, for the first minute of the shared spell. Other readers cannot be told apart, and may ask again.

**Cost.** Such a command may still be live. That is the safe side, since its target does nothing and says so. A later command still waits those 12 s, unless its reader asks for `stale`, as the example gate does.

**Tests.** `DoubtLimit.*`, `test_an_expiry_that_cannot_be_judged_does_not_keep_a_later_command_from_its_reader`, which never got its answer before, the one after it, and `test_log_waits_for_a_first_line_as_long_as_a_node_may_doubt_its_expiry`.
