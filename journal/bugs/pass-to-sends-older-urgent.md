# `--pass-to` sent an older urgent "open" after its "close"

- **Found by:** the tester of the clients' record.
- **How it showed:** The "close" had been retried at a third console.
- **Cause:** Only routine commands were held back for a later urgent one.
- **Fix:** So is an urgent "open" or "stop". One in other words still goes: holding those back lost a "close".
- **Test:** `test_an_older_urgent_open_is_not_passed_on_since_its_close_may_be_logged`.
