# Another topic's command drops an "open"

**Found by** the tester of the page and the tools, after a restart and after a swap.

**Cause,** as read. A restarted `act` takes its partner's failure for its own. A new one knows other topics only by their files.

**Open.** No fix has been tried. `ActOpenBug.ARestartDoesNot…` and `ActOpenBug.ASwappedGateTakes…` show it.
