# Steady real-time tests

**Problem.** CI plays about 2,300 real-time tests, so one failure in 2,000 plays refuses most runs. A stall of the host became a fault that no test had planned: the medium gave a silent node up after 1.5 s, and the product then rightly said `unknown`. Patience was counted on the wall, and the work in mesh time. [Tooling](tooling.md#the-real-time-tests-come-last-and-alone) tells how the stalls were made rarer.

## Only a test declares a pause

| option | verdict |
| --- | --- |
| The harness names each paused node to the medium | Not built. About 30 places stop a node, one of them from inside it, and each new test would have to remember. |
| The medium asks the system whether the silent node's process is stopped or gone | **Chosen.** The signal is the declaration, so no test changed, and a planned fault is timed as before. A node tells its process id when it joins. |
| The same, as the default | No. A node that hangs, or whose cable to the medium is cut, would stop everyone's time. |
| A flag in place of `EMBERLINE_PATIENT_MEDIUM` | No. It would have to pass through `cluster`, and the tests could no longer play an earlier release. |
| The node, too, trusts a medium that is only held up | Not built. The tests would then run other dating code than the field does. So a node that the host has held up for 1.5 s still doubts the time for two turns. |

**Cost.** The link's join has one more field, so a medium and its nodes must be of one release. A node whose event loop hangs now stops its test, where it used to count as paused.

## Patience

A wait is over when its seconds have passed on the wall **and** in the mesh, or when mesh time has stood for a minute as well. On an idle machine nothing changes. The tests read mesh time from the medium's `.time` file.

## The tests that failed now and then

| test | cause | change |
| --- | --- | --- |
| `test_requests_that_reach_a_frozen_console…` | A new medium starts time after 0.8 s. On a quick machine the test froze its console before that, so the console dated by the wall. On a slow one time had begun, and stood while the medium waited for the frozen node, so `queued` was true. With time begun, it failed 4 of 4. The earlier guess, a slow medium, was wrong. | It plays both cases, and in the second the freeze lasts in mesh time. `stranded_console` now waits for its radio, so that its 29 tests no longer have two scenes. |
| `test_a_tap_on_a_retry_that_has_just_moved_asks_first` | The browser's scroll anchoring moved the button, as its comment says. With stalls planted in the test, it failed 5 of 6 with anchoring and 0 of 8 without. | None: anchoring was off already. |
| `test_a_command_submitted_as_a_freeze_ends…` | **Not found.** The console ended with no message and did not unwind. The node ignores `SIGPIPE`, and sets no timer that could kill it, so a signal from outside fits best. But with `--json` a node's last words go to an output that the harness threw away. | A failed test now prints the exit code and the output of each process that had ended. |
| The stories that fail on other draws | They are not races: one commit always gives one result. Each holds a time or a cost near its limit, which any change on the air draws anew. | None. [`tools/retrial.py`](gain-or-luck.md#a-limit-that-trips) tells luck from a loss. |
