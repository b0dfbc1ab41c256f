# A call-off erased a later "close" from the table

**Found by** the tester of the page. An open gate then looked well.

**Cause.** The call-off was the topic's last entry, and any position agreed with it.

**Fix.** A call-off is never wanted.

**Test.** `Fold.ACallOffIsNeverWanted`, and `test_after_a_call_off`.
