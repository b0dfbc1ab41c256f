# A returning console dated entries too early, and did not mark them

Found by the tester of the clients' record: by 40 s, after an outage of 40 s. Its own clock never leapt.
[returning-console-shifts-time.md](returning-console-shifts-time.md) has the cause, the fix and the test.
