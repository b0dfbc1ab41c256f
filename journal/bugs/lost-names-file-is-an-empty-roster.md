# A lost `names.json` passed for an empty roster

- **Found by:** the tester of the disks.
- **How it showed:** A console confirmed part of a zone, and a gate ignored its zone's "close".
- **Cause:** Bundles of 1.0.0 have no such file, and only `install` told those from later ones.
- **Fix:** Every reader refuses a later bundle that lacks the file, or has another mesh's.
- **Test:** `test_roster_past.py`.
