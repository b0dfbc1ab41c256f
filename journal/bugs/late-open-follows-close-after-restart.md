# A late "open" followed an urgent "close" from before a restart

- **Found by:** the tester of the clients' record.
- **How it showed:** Its wait said that it was the older, and the gate opened.
- **Cause:** The urgent command had no known time, which read as "long ago".
- **Fix:** A wait that reaches back before this boot puts the order in doubt.
- **Test:** `Precedence.AnOpenFromBeforeARestartFollowsNoUrgentOneThatOutlivedIt`.
