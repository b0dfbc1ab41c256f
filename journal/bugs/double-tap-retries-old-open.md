# A double tap on "Dismiss" opened a closed zone

**Found by** the fourth tester of the operator's tools, in Chromium. The second tap landed on the retry button of an old "open".

**Cause.** Only the buttons of actions were watched for having just moved.

**Fix.** The retry buttons are watched in the same way, so such a tap asks first.

**Test.** `test_a_tap_on_a_retry_that_has_just_moved_asks_first`.
