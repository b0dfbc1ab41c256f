# Five nodes went on deciding for good

**Found by** the fault search, in 1 of 15,000 fresh seeds (93106149). One voter was wiped, and a console that votes came back with an old disk. All voters had answered, and round after round failed. No wrong answer was given.

**Cause.** The fault was in repair, not in Paxos. Across a partition two consoles had each stamped a command in one epoch. After the heal each side had one row of that generation, so ranks showed no lack.
The wiped console's last command had left before any watermark counted it. A node compared only sums, the messages that it had against those that it had heard of, and that command made up for the missing one.
So nobody NACKed, and only a NACK carries the hashes that tell equal ranks apart. A silence would have brought one, but stuck nodes speak every 2 s. The proposal kept one side's command, which the other side could never fill, and all five had to accept.

**Fix.** A node whose commit point has stood for 3 s also NACKs if any one watermark or tally counts a message that it lacks.

**Rejected.** An exact backlog would do the same, but admission, prices and the failure detector all go by it, and a moving order needs none. A NACK from every stuck node would jam a large field whose console has died.

**Cost.** None while the order moves.

**Tests.** `Live.AStuckNodeAsksForALackThatItsBacklogHides` and `OrderWatermarks.AMessageThatNothingCountsYetHidesNoLack` depend on no seed. `HiddenLackStory.*` plays the plot on the air, and `test_found_seeds.py` the seed itself.
