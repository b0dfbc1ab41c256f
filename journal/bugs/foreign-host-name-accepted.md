# A foreign host name passed for an address

Found by the tester of proofs and revocation. `Host: 127.0.0.1.other.example` got 200.

**Cause.** Boost.URL 1.81 stops after an IPv4 prefix.

**Fix.** `parse_host_port` parses behind a letter, and checks that all was read. `--url`, `--listen` and radios use the same function.

**Cost.** None.

**Test.** `test_a_name_that_begins_like_an_address_is_a_name`.
