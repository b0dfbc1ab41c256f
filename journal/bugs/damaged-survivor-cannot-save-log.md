# A damaged survivor cannot save its log

**Found by** the tester of the core. One bit of one record flipped at the last unit. Its 50 sound entries could not be exported or inherited, and `go-on` began again at index 1.

**Cause,** as read. Any damage discards the log's state. The entries become a copy that only a running mesh can verify.

**Open.** No fix has been tried. `test_a_damaged_record_does_not_keep_sound_entries_from_being_exported` is expected to fail.
