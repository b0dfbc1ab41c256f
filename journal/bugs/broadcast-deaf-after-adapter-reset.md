# With a broadcast address or a list, a node stayed deaf after its adapter was reset

**Found by** the tester of the connectors. Units delivered 16 to 22 s after the reset.

**Cause.** Only a multicast socket was opened anew for silence. Any other stayed bound to the old adapter until a send failed.

**Fix.** Every 5 s the modem compares the adapter's index with the one that it bound.

**Test.** `test_a_broadcast_socket_follows_its_adapter_though_no_send_fails`.
