# Another topic's command drops an "open"

**Found by** the tester of the page and the tools, after a restart and after a swap.

**Cause.** A restarted `act` takes its partner's failure for its own. A new one knows other topics only by their files.

**Fix.** A failure is the partner's if that one's file has it, or the command has yet to start. A command that a starting unit finds, and that fits no topic, holds an "open" back until its topic appears, for ten minutes at most.

**Test.** `TwoTopics.ARestartDoesNot…` and `TwoTopics.ASwappedGateTakes…`.
