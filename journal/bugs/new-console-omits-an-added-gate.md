# After a restatement, a new console left an added gate out of its zone

- **Found by:** the tester of the operator's tools.
- **How it showed:** It confirmed a zone whose added gate had failed, and judged a condition unlike the other nodes.
- **Cause:** A restatement gave a blank label to each id that the node's own bundle listed, and a label bars that of a later enrolment.
- **Fix:** Such a blank counts as no label.
- **Test:** `RosterMeaning`.
