# A founder that was killed in its first start lost its vote

**Found by** the tester of the disks. After a kill or a failed sync at half of the founders, the mesh never began.

**Cause.** A folder's first commit is empty, and yet made it count as used, so the founding records were skipped.

**Fix.** A folder with only that commit is blank.

**Test.** `FirstWrite.AFolderStaysBlankWhicheverSyncFailsBeforeItHasARecord`.
