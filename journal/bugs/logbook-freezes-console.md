# A console with a slow card froze while it made its logbook

Found by the tester of the disks. Opening a store in a new folder synced the folder above it, on the radio's thread. That sync now belongs to the first write, which has a thread of its own.

Test: `StoreTest.SyncsNothingForANewFolderUntilItsFirstWrite`.
