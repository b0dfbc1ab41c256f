# The certificate misses a forwarded address

**Found by** the tester of the reports. Behind a port forward, curl ended with 60.

**Cause.** A node certifies its socket's own address, and the manual promised whichever was dialled.

**No fix is possible.** The router rewrites that address, and a client sends none in its handshake (RFC 6066, section 3). A certificate cannot name a range. The manual now says to give it as `--host-name`, which `test_tls.py` checks.
