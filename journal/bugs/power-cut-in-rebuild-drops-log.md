# A power cut during a rebuild dropped the whole log

**Found by** the tester of the operator's tools. A relay's `seal` went blank, and it lost power between its rebuild and its first commit. The next start kept none of its 60 entries.

**Cause.** A rebuild copied up to the seal's highest index, and the new file has no seal until that commit. With the file `seal` lost too, the index was 0. Likewise, the tail's entries were dropped with the database's seal, since its frames are checked by the commit's number.

**Fix.** After damage the tables say how far the log goes, and the search leaps over bad pages. The tail's number is found from the seal's copy, if its frames reach that.

**Tests.** `StoreTest.AKillAtAnyCallOfARebuild…` stops each write and each sync, after four kinds of damage. `StoreTest.TheTailsEntriesOutlastTheDatabasesSeal`.
