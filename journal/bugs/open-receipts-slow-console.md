# Open receipts of a large zone slowed a console

**Found by** the tester of the core's leads. The fourth 250 commands to a zone of 599 took 24.5 s.

**Cause.** Each own entry listed every open receipt anew, and looked each up in a map.

**Fix.** Nothing is listed, and a target with no sheet costs one bit's test. The fourth 250 take 6.6 s, and the eighth 10.4 s. The time still grows with the open receipts, up to the 4,096 commands that a console keeps.

**Test.** None but the finder's script, since only a clock shows it.
