# A new kind confirmed an old "close" that the gate never did

- **Found by:** the testers of the commands, the record and the operator's tools.
- **How it showed:** "1 of 2 done" became "confirmed" when the dead gate was listed as a relay. A relay that lost its kind took "confirmed" back.
- **Cause:** The roster kept past names, but no past kinds, so receipts went by the present ones.
- **Fix:** It keeps whole past labels, and a successor inherits them.
- **Test:** `Bystanders.GoByTheKindsAtTheCommandsIndex`, `RosterMeaning`.
