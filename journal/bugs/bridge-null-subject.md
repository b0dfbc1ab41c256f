# A null subject turned a condition off

Found by the tester of the connectors. Any JSON value became text, so the condition was judged on the subject "null", and a stale "open" applied. A null subject is now none. Other nulls, empty values, lists outside `targets`, a name given twice,
a zero byte and malformed base 64 are refused: each passed for something else.

Test: in tests/e2e/test_bridge_faults.py, `test_a_null_subject_is_none` and, in test_bridge.py, `test_a_bad_message_is_answered_and_submits_nothing`.
