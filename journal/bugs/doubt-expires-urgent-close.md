# An urgent "close" expired at the age of one second

- **Found by:** the tester of the endings.
- **How it showed:** It came late in a freeze of 33 s, and the goodbye of TLS followed it. The gate stayed open.
- **Cause:** [An earlier fix](tls-goodbye-makes-command-fresh.md) took the whole stall off its expiry.
- **Fix:** An urgent command in such doubt goes out with no bound on its age, so its expiry never reads `live` and `act` makes only a safe move. It may thus be logged though it had expired. [A later fix](followed-request-is-misdated.md) removes most of the doubt, and treats routine commands alike.
- **Test:** `test_stalled_requests.py`.
