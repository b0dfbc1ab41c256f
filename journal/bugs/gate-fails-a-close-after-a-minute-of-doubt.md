# The example gate failed a "close" with an hour to live after a minute of doubt

It was the recorded cost of [an earlier fix](gate-takes-doubt-for-outage.md): with no earlier entry to date it by, the gate gave a cut-off node 60 s to judge the expiry.

**Fix.** It waits for as long as the expiry of a doubted "close". By then its own clock shows that the time is up. Any later command still supersedes it.

**Cost.** The sender hears `failed` that much later. While the doubt lasts each step takes a second more, and so may the next command.

**Left open.** If another entry waits behind it, the node gives up after 12 s and says `expired`, with no age. It says the same, for good, of a command from before a power cut. Holding both was rejected, since senders would then wait out the whole expiry to hear of a true failure. The status's `cut_off` comes up to 100 s too late to tell them apart.

**Tests.** `test_a_close_that_has_an_hour_is_not_failed_for_a_minute_of_doubt`. `test_an_expiry_that_a_cut_off_node_never_judges_is_not_waited_for` demanded the old failure after 60 s, and now demands it at the expiry. Expected to fail: `test_a_close_that_has_an_hour_is_not_failed_when_its_node_gives_up_judging_it`.
