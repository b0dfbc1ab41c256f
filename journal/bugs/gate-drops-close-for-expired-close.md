# An expired command superseded a valid "close"

Found by the tester of the record. The gate chose the newest command before it looked at its expiry, refused it, and stayed open.

**Fix.** An expired "close" no longer supersedes a valid one. It still bars an older "open".
The first version passed over an expired "open" too. The tester of that fix showed an open gate closing, though its last order was to open, after a power cut of one second. So an "open" supersedes whether or not it has expired.

**Test.** `test_an_expired_command_supersedes_all_but_a_close_before_a_close`.
