# A waiting step hid a gate that was pushed open

**Found by** the tester of a crew's jobs. It read `scheduled`, and raised no event.

**Cause.** The node kept only a topic's last entry.

**Fix.** It folds the topic's recent commands, and judges both the one that holds and the one that waits. The graver is shown.

**Test.** `test_behind_a_step_that_waits` in `test_pushed_gate.py`.
