# A gate held a "close" for as long as the order was paused

Found by the tester of the record. The "close" came during a long move, and so was read as a catch-up entry. The gate waited for its node to settle, which a paused node never does.

**Fix.** A "close" waits 20 s at most, unless entries are known to be missing. **Cost.** A gate that is cut off may close for a command that is superseded elsewhere.

**Test.** `test_a_pause_holds_a_close_only_for_a_while`.
