# A cut-off console was told to switch off, though its vote was needed

**Found by** reading `sign_off.cpp`.

**Cause.** At a cut-off console it said that the mesh goes on, without looking at the voters.

**Fix.** With two voters it ends with 1. With more it still ends with 0, since a cut-off console gives no vote and cannot see the others, but says so.

**Tests.** `test_a_cut_off_console_of_a_mesh_of_two…`.
