# The Python client refuses a node's own folder

**Found by** the tester of the clients. The node listened on a LAN address.

**Cause.** `api.json` has `http://` with that address, which `_connect` takes only for loopback.

**Fix.** It takes any address of its own machine, as the node does. It asks the routing table, so nothing is sent elsewhere.

**Test.** `test_python_uses_the_folder_of_a_node_that_listens_on_a_lan_address`.
