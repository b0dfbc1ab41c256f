# A damaged survivor cannot save its log

**Found by** the tester of the core. One bit of one record flipped at the last unit. Its 50 sound entries could not be exported or inherited, and `go-on` began again at index 1.

**Cause.** Any damage discards the log's state. The entries become a copy that only a running mesh can verify.

**Fix.** The tools read such a folder as far as its entries chain from the mesh's id, and the export ends with 4. Only tools that write still refuse it. `go-on` refuses at such a node, and names the successor. Letting `go-on` adopt the copy was weighed and left: the node has also lost its votes and stamps. The fix's tester found that a damaged entry alone still stopped both tools, and that `install` now vouched for an unreadable folder. Both are mended. A database that has lost its end gives no entry at all.

**Test.** `test_install_does_not_vouch_for_a_folder_that_it_cannot_read`, `test_a_damaged_record_costs_no_entry`, `test_a_successor_is_told_of_the_entries_past_a_damaged_one`.
