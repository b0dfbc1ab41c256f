# A note or a null topic makes a zone's JSON command one for all kinds

**Found by** the tester of the page and the tools. An urgent "sound" with the note "fire is close" cancelled the gates' "close", and never confirmed.

**Cause.** The console scanned every word, and took a null topic for a foreign one. `act` does neither.

**Fix.** Only whole values count, and a null topic is none, at the console and on the page.

**Test.** Two more cases in `test_board.py`, which holds the two equal.
