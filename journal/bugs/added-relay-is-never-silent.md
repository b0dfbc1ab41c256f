# An added relay was never shown as silent

Found by the tester of the operator's tools. [This account](rename-without-bundles-does-nothing.md) has the cause, the fix and the test.
