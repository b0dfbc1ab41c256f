# A rezoned unit found its id in old entries

The tester of the clients read one entry before and after a change of zone, and its `targets` had changed. Cause, fix and tests are those of [a rezoned gate](rezoned-gate-obeys-old-command.md).
