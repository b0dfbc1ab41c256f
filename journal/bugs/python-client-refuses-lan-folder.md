# The Python client refuses a node's own folder

**Found by** the tester of the clients. The node listened on a LAN address.

**Cause,** as read. `api.json` has `http://` with that address, which `_connect` takes only for loopback.

**Open.** No fix has been tried.
