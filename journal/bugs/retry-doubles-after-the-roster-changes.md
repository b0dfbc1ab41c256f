# A retry counted twice once its words meant other units

- **Found by:** the testers of the commands, the record, the operator's tools and the clients.
- **How it showed:** A 180-byte "open" to a list of zones was retried after a unit was switched on, or in a successor, and opened closed gates. In a successor a moved name did the same.
- **Cause:** Two tries with MACs, other targets and one roster number were taken for a forgery. But an enrolment leaves that number alone, and a successor counts from 0.
- **Fix:** The numbers are no longer compared, except for entries of 3.0.0, which keep their verdicts. Lists of zones are signed, and a retry takes the first try's targets. See [the design](../wording.md).
- **Test:** `WordingStory`, `RosterMeaning`, `test_roster_past.py`.
