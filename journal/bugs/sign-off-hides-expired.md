# `sign-off` hid a command that expired between two runs

**Found by** the tester of the clients, at a console that was cut off. It is [the same bug](second-sign-off-hides-dropped-command.md), with the same fix and test.
