# An inbox skipped a "close" that was signed late

**Found by** the tester of the core. A gate was swapped while the command's console was off for over 20 s. When that signed, the entry was behind the application's cursor.

**Cause.** The node held the entry back for only 20 s, since its wait blocked the whole answer.

**Fix.** An inbox ends before the entry, with its cursor there, for as long as the proof is lacking. A later command that needs no proof still moves the cursor past it, or a "close" could wait for ever.

**Test.** `test_a_swapped_gates_inbox_neither_waits_for_a_late_signature_nor_skips_that_command`.
