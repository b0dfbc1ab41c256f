# A retry after `successor` made a second command

**Found by** the tester of the operator's tools: the log had it at 1 and at 2.

**Cause.** Inherited entries were kept from the console, and its search did not wait for them.

**Fix.** They are searched like any, by their tags alone.

**Test.** `Retry.ASuccessorsConsoleSearchesTheInheritedLog`.
