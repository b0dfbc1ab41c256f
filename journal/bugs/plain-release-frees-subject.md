# A plain "release" frees a subject

**Found by** the tester of the clients. It had `handoff=false`, a subject and a condition.

**Cause,** as read. The flag is not in the entry.

**Open.** No fix has been tried. `test_a_plain_release_frees_no_subject` is expected to fail.
