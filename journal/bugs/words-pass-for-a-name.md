# Words before a pair pass for a name

**Found by** the tester of `act`'s fixes. `close now gate-2=0 *=600` waited ten minutes, and `open at gate-2=600 *=3` came after 3 s.

**Cause.** [A fix](spaced-name-closes-early.md) let any words be another unit's name. For "open" that had always been so.

**Fix.** A position does not take the time of `*` if the first name ends in the unit's own. An action, or a word such as "now", shows a sentence.

**Test.** `Gate.DoesNotTakeTheOthersTime…` and `Gate.ATimedCloseWaitsHowever…`.
