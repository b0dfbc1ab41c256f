# A corrected go-on was ignored

**Found by** the tester of the operator's tools, with a clock that had gone back.

**Cause.** The serial came from the time of day alone.

**Fix.** Status gives `go_on_serial`, and the tool signs a higher one.

**Tests.** `GoOnStory.TheStatusGivesTheSerial…` and `tests/e2e/test_voters.py`. Neither steps a clock.
