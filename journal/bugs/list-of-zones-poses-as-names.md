# A list of zones posed as a list of names

- **Found by:** the testers of the commands and the record.
- **How it showed:** Renaming one member overrode the command for all, and a filter by zone left it out.
- **Cause:** The entry had only ids, and one flag for "by name".
- **Fix:** It carries its [wording](../wording.md).
- **Test:** `RosterMeaning`, `test_roster_past.py`.
