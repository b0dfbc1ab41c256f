# The clients refuse a second address in one subnet

**Found by** the tester of the events' fixes.

**Cause,** as read. They compare the two ends of a connection, and the kernel picks the first address as its source.

**Open.** No fix has been tried, and no test shows it. Listen on 0.0.0.0.
