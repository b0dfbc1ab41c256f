# A "close" lost to the "open" before it, if both waited through a freeze

**Found by** the tester of the clients. The guarantees had listed it as an order that cannot be known.

**Cause.** A request got a count only if its span was at most 2 s wide.

**Fix.** The kernel knows when a request came, if that was at once, without TLS and with nothing behind it. Such a request counts by that time, however wide its span.

**Tests.** `DatingOfRequests.ThoseThatWaitedThroughAFreeze…`.
