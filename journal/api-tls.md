# TLS on the API

With `--listen` beyond loopback, each request showed its token to the network, and the node only warned of it. A console's token commands the mesh, and wall displays make that use likely.

## Who certifies a node

| option | fault |
| --- | --- |
| The operator brings certificates | A crew at a fire has no authority to ask, so the warning would have become a refusal with no way on. |
| One authority for the mesh signs each node's certificate in `provision` | Nobody knows a unit's address by then, and browsers check it. To sign later, each unit would need the authority's key. |
| One self-signed certificate, pinned | It serves our own client, but browsers and curl still want the address in it. |
| **Each node is its own authority, and issues a certificate for the address that was dialled** | A client needs one file for each node that it calls. Chosen. |

The authority's key derives from the node's own, so the register holds nothing new, and a bundle of an earlier release gets the same authority as `provision` would write.
The first draft took the key that a replacement shares with its predecessor. It now takes the newest generation's.

Name constraints keep a thief from posing as a public site to a browser that trusts the node. Addresses are not constrained, since a truck's link may give a unit any.
The key is P-256, because browsers take no Ed25519. Certificates never expire, because a unit may not know the year.

## One port

A second port would have changed `api.json`, the service and every tunnel. The first byte of a connection tells TLS from HTTP, so local programs go on unchanged.
A plain request from elsewhere has shown its token by the time it is refused. So our own client decides by the connected socket, and not by the URL, before it sends anything.

## What it took besides

- A client holds its request back until the handshake ends. At a frozen node the command would have looked new, so the handshake's time counts as its wait.
- A pending read of TLS cannot be passed to the next request, so a request that waits ends its connection.

## Cost

Nothing on the air, and a file of about 810 bytes in each bundle.
Three alternating runs of 1,000 requests, each on a new connection, with `-O1` on a busy machine:

| | median, ms | the node's CPU, ms a request |
| --- | --- | --- |
| plain | 0.38, 0.38, 0.56 | 0.12, 0.13, 0.18 |
| TLS | 11.9, 11.9, 14.5 | 5.4, 5.5, 6.6 |

The first guess was that the certificate was made anew each time. But a bare OpenSSL server with such a key took 5.3 ms there too, in memory.
Handshakes run on the thread that serves the radio. What many a second do to its slots is not measured.
