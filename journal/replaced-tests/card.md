# Tests changed with the store's tail

No test of `tests/store` was changed.

| changed | why, and what it still holds |
| --- | --- |
| `test_a_read_that_is_cut_off_behind_nginx_does_not_pass_for_whole` | It stops its nodes, where it killed them, before it deletes an entry with SQL. After a kill the newest entries are in the tail, so nothing was deleted. Its checks are the same. |
