# A burst for another topic makes a console forget a refused "open"

**Found by** the tester of the gate's second fixes. After a power cut and a swap, the gate opened.

**Cause,** as read. The console reminds a unit of its newest eight failures, and superseded commands count.

**Open.** No fix has been tried, and no test shows it.
