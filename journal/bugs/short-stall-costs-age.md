# A stall of 0.6 s made a gate refuse a fresh "open"

- **Found by:** the tester of the endings.
- **How it showed:** The goodbye of TLS followed the request, and its receipt was "age unknown".
- **Cause:** Any doubt about the wait cost the entry its greatest age.
- **Fix:** The wait is told if both its bounds lie in one second. The entry has no field for a wider doubt.
- **Test:** `DoubtfulWait.CostsNoGreatestAgeWithinOneSecond`.
