# The wait for a condition's index was left out of the age

Found by the tester of the clients' record: ages were up to 5 s too small.
[held-condition-follows-urgent.md](held-condition-follows-urgent.md) has the cause, the fix and the test.
