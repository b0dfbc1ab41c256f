# A bridged command that waited for a frozen console counted as new

**Found by** the tester of the connectors. An "open" with an expiry of 20 s moved the gate after 70 s.

**Cause, fix and test:** as in [the frozen console](frozen-console-takes-old-request-as-fresh.md).
