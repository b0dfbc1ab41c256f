# An undated urgent "close" from a broker spared an older "open"

**Found by** the tester of the connectors. The bridge had restarted.

**Cause.** The bridge wrote an unknown wait as a year.

**Fix.** It also gives `given_within_s`, from its last mark. An idle bridge dates that mark anew each second, at QoS 0. A command given at the console after the bridge had stopped is in doubt, since nothing tells which came first. So an "open" or a "stop" is cancelled. Still open: any other is spared.

**Test.** `test_an_undated_urgent_close_cancels…`, `Precedence.AnUndatedOne*` and `Precedence.OpenBug*`.
