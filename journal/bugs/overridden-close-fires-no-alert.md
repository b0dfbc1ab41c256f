# A "close" that a rename overrode fired no alert

**Found by** the fourth tester of the operator's tools, with Prometheus.

**Cause.** No rule read `commands_overridden_total`.

**Fix.** One does.

**Test.** `test_an_overridden_command_fires_an_alert`.
