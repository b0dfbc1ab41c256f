# A multicast node was deaf after its adapter was reset

Found by the tester of the connectors. The socket stayed in the group on an interface that was gone, and with no `--interface` its sends still worked.

A multicast socket that has heard nothing for 5 s times the slow-down, not even its own echo, is now opened afresh. That covers any cause of deafness, and loses nothing.

Test: `test_multicast_is_heard_again_after_its_adapter_is_reset`.
