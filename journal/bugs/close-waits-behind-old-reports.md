# A "close" waited behind the gate's old reports

Found by the third tester of the clients. After a long absence on a slow card, the gate made 64 reports one by one, and an urgent "close" expired meanwhile.

**Fix.** It reports for 2 s at a stretch, newest first, and then reads its log again.

**Cost.** One more save of its state for each stretch.

**Test.** `test_a_close_does_not_wait_for_old_reports_on_a_slow_card`.
