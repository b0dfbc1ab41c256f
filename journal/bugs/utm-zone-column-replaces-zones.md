# A receiver's zone replaced the units' zones

Found by the tester of other projects' failures. [This account](plan-reads-minutes-as-seconds.md) has the cause, the fix and the test.
