# `accepted` went back to `pending` after a full disk and a restart

Found by the tester of the clients' record: the console had never saved it.
[accepted-goes-back.md](accepted-goes-back.md) has the cause, the fix and the test.
