# A plain "release" frees a subject

**Found by** the tester of the clients. It had `handoff=false`, a subject and a condition.

**Cause,** as read. The flag is not in the entry.

**Fix.** The console refuses `handoff=false` for words that every reader would count.

**Test.** `test_one_holder.py`.
