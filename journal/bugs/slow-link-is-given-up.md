# A slow link was given up again and again

**Found by** the tester of the connectors. At 4,800 bit/s a valley never caught up after an outage of 3 s.

**Cause.** Only a whole packet counted as a sign of life, and one packet of refill took over 6 s.

**Fix.** Each part of a packet counts, and TLS records hold 1 KiB at most. That adds 22 bytes to each KiB of a long packet.

**Test.** `test_a_link_stays_up_while_one_packet_takes_longer_than_a_peer_may_be_silent`.
