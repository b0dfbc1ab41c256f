# The example gate moved with no new command

The tester of the connectors added a gate to a zone, and it obeyed that zone's last command. Cause, fix and tests are those of [a rezoned gate](rezoned-gate-obeys-old-command.md).
