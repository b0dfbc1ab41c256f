# The certificate misses an IPv4 address of an IPv6 socket

**Found by** the tester of the authority, with `--listen [::]:PORT`.

**Cause.** It certified the mapped spelling of the address.

**Fix.** The address is unmapped, by the function that already did so for peers.

**Test.** `test_the_certificate_covers_an_ipv4_address_of_an_ipv6_socket`, an expected failure before.
