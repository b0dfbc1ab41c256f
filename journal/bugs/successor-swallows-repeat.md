# A successor swallowed the repeat of a "close" that nobody would carry out

- **Found by:** the tester of the operator's tools.
- **How it showed:** The repeat read "accepted; gate-3: delivered" until its time ran out, and the gate stayed open.
- **Cause:** No target can check an inherited entry's proof, yet it is the first try.
- **Fix:** The answer says so, and asks for a new key. A wait for confirmation ends at once, with `in_doubt`.
- **Test:** `InheritedCommand.AnInheritedCommandsSenderIsToldNotToWaitForItsTargets`.
