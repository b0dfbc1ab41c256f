# An undated urgent "close" from a broker spared an older "open"

**Found by** the tester of the connectors. The bridge had restarted.

**Cause.** The bridge wrote an unknown wait as a year.

**Fix.** It also gives `given_within_s`, from its last mark. An idle bridge dates that mark anew each second, at QoS 0. Still open: a command given at the console after the bridge had stopped is spared, since nothing tells which came first.

**Test.** `test_an_undated_urgent_close_cancels…`, `Precedence.AnUndatedOne*` and `Precedence.OpenBug*`.
