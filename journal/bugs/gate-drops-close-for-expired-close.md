# An expired command superseded a valid "close"

Found by the tester of the record. The gate chose the newest command before it looked at its expiry, refused it, and stayed open.

**Fix.** It chooses among those that have not expired. An expired one still bars an older "open".

**Test.** `test_an_expired_command_bars_an_open_but_no_close`.
