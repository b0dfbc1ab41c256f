# After a phone's clock was set, Try again opened a gate that was closed since

**Found by** the tester of the outside world. The tap's date lay ten minutes in the console's future.

**Cause.** The page converted by the time of day alone, and the console took a start in the future for now.

**Fix.** The page's span covers both of the browser's clocks. A start in the future is no start.

**Tests.** `test_a_taps_span_covers_a_step_of_the_browsers_clock` and `DatingOfRequests.AStartInTheFutureIsNone`.
