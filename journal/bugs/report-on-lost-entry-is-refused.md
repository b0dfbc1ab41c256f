# A report on an entry that was being refilled was refused for good

Found by reading, during the work on the store. `POST /v1/log/N/done` got 404 `not_a_target` while the disk had lost entry N, so an application gave up its receipt.

**Cause.** "Cannot be read" and "does not name this node" were one answer. **Fix.** The first is 503 `refilling`.

**Test.** `test_a_report_on_a_lost_entry_is_put_off_and_not_refused`.
