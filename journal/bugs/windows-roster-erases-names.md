# A roster in Windows-1252 erased names

Found by the tester of other projects' failures. [This account](plan-reads-minutes-as-seconds.md) has the cause, the fix and the test.
