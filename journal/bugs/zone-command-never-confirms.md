# A zone command with the topic "Gate", or the word "stop", was never confirmed

- **Found by:** the tester of the clients' record.
- **How it showed:** It waited for ever for relays and sirens.
- **Cause:** The topic was compared with its case, unlike in `act`. Any "stop" was taken as an action for sirens, and a command for both kinds awaited relays too.
- **Fix:** Topics and actions are folded. A later "stop" counts only beside a word for a siren, and passive kinds always stand by.
- **Test:** `Bystanders.*`, `test_board.py`.
