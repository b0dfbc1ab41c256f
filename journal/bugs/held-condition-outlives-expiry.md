# A command outlived its expiry while it waited for its condition's index

Found by the tester of the clients: an expiry of 3 s had not passed after 4.5 s.
[held-condition-follows-urgent.md](held-condition-follows-urgent.md) has the cause, the fix and the test.
