# A tap opens a gate whose button has just moved under the finger

**Found by** the tester of the page and the tools: by a double tap on a row, by one on a question, and by an event that pushed the card down.

**Cause.** Only the opening of a question guarded against that.

**Fix.** The page watches where its buttons are, and asks if one has not stood still and uncovered for 0.6 s. Ignoring the tap was rejected, since a stream of events would then bar a true "close". The tester of this fix found that the second half of a double tap then dismissed the question, so both answers now wait.

**Test.** `test_moving_buttons.py`.
