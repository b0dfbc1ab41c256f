# A command that had waited over 254 s read `expired`

Found by the tester of the clients: 285 s into an expiry of an hour.
[restarted-relay-reads-false-expired.md](restarted-relay-reads-false-expired.md) has the cause, the fix and the test.
