# A token in base 64 locked the page out

**Found by** the tester of the clients.

**Cause.** The page sent the token percent-encoded, and the link did not encode it.

**Fix.** The other way round.

**Test.** `test_a_token_in_base_64_opens_the_page`.
