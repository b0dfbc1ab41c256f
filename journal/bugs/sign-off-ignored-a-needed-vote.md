# A cut-off console was told to switch off, though its vote was needed

**Found by** reading `sign_off.cpp`.

**Cause.** Once the heir's view had dropped the leaver as a source, the tool said that the mesh goes on. The mesh might have lost another voter since.

**Fix.** It asks the heir whether the voters are a majority without the leaver, and ends with 1 if not. The leaver's own status cannot tell, since all others look lost from there.

**Tests.** `test_a_cut_off_console_whose_vote_is_needed…`.
