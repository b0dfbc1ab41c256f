# A doubt cancelled a newer command

- **Found by:** the tester of the countermands.
- **How it showed:** An overstated wait, a restart or a quick retry let an urgent command cancel a newer one, unless that said "close" or "sound".
- **Cause:** The console knew only "older" and "newer", and guessed by the words.
- **Fix:** [The order has a third value](../order-in-doubt.md).
- **Test:** `DoubtfulOrder.*`, `test_doubtful_order.py`.
