# Hosts that were off silenced the others in a list

Found by the tester of the connectors. The kernel keeps datagrams while it looks for a host, and counts them against the one socket, which then took none for anybody.

When the socket is full, a new one now takes over the sending. What the old one held is bounded by the kernel's queue for each host. Datagrams may so come from another port than the mesh's.
A socket for each host would do as well, but would take descriptors that the API counts on.

Test: `test_hosts_that_are_off_silence_no_others_in_a_list`.
