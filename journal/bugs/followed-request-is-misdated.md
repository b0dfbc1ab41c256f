# A fresh "close" expired, since a goodbye followed it

- **Found by:** the tester of the endings.
- **How it showed:** A routine "close" came late in a freeze, was followed by the goodbye of TLS, and expired. Such an "open" failed as "age unknown", or was logged after a later urgent "close".
- **Cause:** [An earlier fix](tls-goodbye-makes-command-fresh.md) took its expiry from the start of the freeze, and its place from the last bytes.
- **Fix:** [The console dates a connection's first bytes too](../frozen-arrivals.md). What doubt is left expires nothing.
- **Test:** `test_stalled_requests.py`.
