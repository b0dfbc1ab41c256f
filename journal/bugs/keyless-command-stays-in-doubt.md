# A command with no key stayed `in_doubt` for good

**Found by** the tester of the clients' record: an old disk showed it as queued, though the console's own log had it.

**Cause.** It went out with no tag, so no search was believed.

**Fix.** A command that waited through an admission gets a tag. One of whose words the log has no untagged entry becomes `unsent`. Such an entry is not taken for it, since it may be a later command's.

**Cost.** Up to 7 bytes on such a command.

**Test.** `Retry.AnOldDiskSettlesItsCommandsThatHaveNoKey`.
