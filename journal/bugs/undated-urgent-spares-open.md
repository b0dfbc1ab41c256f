# An undated urgent "close" from a broker spared an older "open"

**Found by** the tester of the connectors. The bridge had restarted.

**Cause.** The bridge wrote an unknown wait as a year.

**Fix.** It also gives `given_within_s`, from its last mark. Still open: a command given at the console after an idle bridge's last mark is spared.

**Test.** `Precedence.AnUndatedOne*` and `Precedence.OpenBug*`.
