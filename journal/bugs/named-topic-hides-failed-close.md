# A command that named another topic hid a failed "close"

**Found by** the tester of the operator's tools. The banner was green over three jammed gates: one of a kind of its own, one whose topic was `boom`, and one that had a `door` too.

**Cause.** The console told a gate's own topic by its kind and position, and a failure makes that position `unknown`.

**Fix.** For each topic that the state calls `unknown`, it finds the newest command among the unit's last 64. If that failed, it is the wanted one.

**Cost.** Those reads, for each new command to a unit with such a topic.

**Test.** `test_nor_does_a_command_that_names_another_topic`.
