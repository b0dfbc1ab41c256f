# A restored register made every console outdated

Found by the second tester of the operator's tools. [This account](restored-register-repeats-roster-revision.md) has the cause, the fix and the test.
