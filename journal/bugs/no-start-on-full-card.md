# A node did not start on a full card

Found by the tester of the disks, in two forms.

- After a clean stop there is no journal, and SQLite could not make one. The store now reads the database as it is, and each write tries again.
- A founder could not save its first records. It now starts from the same records in memory, and saves them and spends its entry before its first write. Nothing that it promises is sent before that write.

A data folder that does not exist, and cannot be made, is still refused.

Tests: `StoreTest.OpensAndReadsWithNoRoomForItsJournalThenWritesAgain` and `test_a_founder_starts_on_a_full_card_and_is_found_once_there_is_room`.
