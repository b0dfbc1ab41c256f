# An overridden command was called confirmed

Found by the tester of the clients' record: its console was refilling, and its target reported "done" without heeding the verdict.
[overridden-gets-success.md](overridden-gets-success.md) has the cause, the fix and the test.
