# A cancelled "open" came back after an upgrade

- **Found by:** the tester of the operator's tools.
- **How it showed:** Its retry was carried out after the urgent "close" that had cancelled it under 2.0.0.
- **Cause:** The upgrade erased the keys that had no entry, and nothing read the tags in 2.0.0's urgent entries.
- **Fix:** Those keys become endings, and a console looks for a retry's former tag in its urgent entries and their lists. A filter whose lists were lost [came later](former-retry-passes-filter.md).
- **Test:** `EndingsOfFormat3`.
