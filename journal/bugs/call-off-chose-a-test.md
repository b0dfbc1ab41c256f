# A call-off took a silent test for a plan named "test"

The tester of a crew's jobs named a plan "test". After a silent test its call-off ended with 0, and the sirens sounded on.

**Cause.** Tests have that name, and a name could choose one.

**Fix.** A call-off chooses no test.

**Tests.** `Runs.ACallOffChoosesNoTestThoughAPlanHasThatName`.
