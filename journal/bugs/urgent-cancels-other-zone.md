# An urgent command to one zone cancelled a command to another

Found by the tester of the clients: at an outdated console both had id 0, which stands for unknown members, and it counted as a common target. It now counts only within one zone.
[routine-follows-urgent.md](routine-follows-urgent.md) has the cause, the fix and the test.
