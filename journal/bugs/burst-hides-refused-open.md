# A burst for another topic makes a console forget a refused "open"

**Found by** the tester of the gate's second fixes. After a power cut and a swap, the gate opened.

**Cause,** as read. The console reminds a unit of its newest eight failures, and superseded commands count.

**Fix.** It keeps eight of each sort of command, by the first word, or for JSON by its topic or action. The newest of each sort and unit go first. A request is no longer than before.

**Left.** A request holds 48 reminders, and a console that is off makes none.

**Tests.** `OwnCommandsStory.AndDozensOfAnotherTopics…`. `OwnCommandsStory.OpenBug…` is expected to fail.
