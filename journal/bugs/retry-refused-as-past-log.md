# The retry of a delivered conditional command was refused as `past_log`

Found by the tester of the clients: a wiped console judged the condition before it had searched for the key.
[held-condition-follows-urgent.md](held-condition-follows-urgent.md) has the cause, the fix and the test.
