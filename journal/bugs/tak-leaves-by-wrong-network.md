# TAK's plain text left by the uplink

**Found by** the tester of the reports, at a console with two networks.

**Cause.** The default route chose the network.

**Fix.** `--interface` names it. Without that, a machine that has had several networks since the bridge started sends to no group. Nothing tells which of them has the phones.

**Test.** `test_events_for_tak_leave_only_by_the_network_that_was_named`.
