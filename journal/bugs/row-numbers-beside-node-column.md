# Row numbers were taken for ids

**Found by** the tester of the operator's tools, with the columns `id` and `node`.

**Cause.** The ids were compared only with a column `node id` or `unit id`.

**Fix.** They are compared with `node` and `unit` too.

**Test.** `Roster.RowNumbersAreNotTakenForIdsWhateverTheOtherColumnIsCalled`.
