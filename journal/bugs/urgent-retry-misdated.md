# An urgent try was taken for a retry, or for none

**Found by** the tester of the clients' record. With a true `waited_s`, an older "open" followed it. A quick retry at an emptied console cancelled a newer command.

**Cause.** One comparison of two unlike dates decided for all older commands.

**Fix.** Each command's own date is compared with the logged try's. An entry of this id's earlier boot precedes all that this boot took.

**Test.** `CountermandStory.AQuickRetryAtAnEmptiedConsoleSparesANewerCommand`.
