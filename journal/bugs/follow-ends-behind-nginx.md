# Behind nginx, a follower ended when its node restarted

Found by the tester of the clients. The cause, the fix and the tests are those of [the short log](short-log-passes-behind-nginx.md).
A followed log has no end before its limit, so `log --follow` now takes any end for a lost connection, and goes on from its cursor.
