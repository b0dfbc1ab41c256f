# Half of an interrupted `--rename` came into force with the next `revoke`

**Found by** the tester of the operator's tools. A console died after 2 of a rezoning's 21 records, and the register was restored. With the next `revoke`, one gate left its zone, another had not joined it, and two gates had one name.

**Cause.** Any record that did not say `continues` ended the open change, whether it belonged to it or not.

**Fix.** A revocation or retirement that follows an open change sets `continues`, though it amends no label. Such a record drops the amendments that wait. No earlier release signed one, so old logs keep their meaning. A new `--rename` already stated every waiting label again.

Leaving the change open would have needed no new rule. But commands carry the number of the last record that ended a change, so they would never have shown that their console knew of a later retirement.

**Cost.** A byte at most in that record. The operator runs `--rename` again.

**Tests.** `HalfAChange.*`.
