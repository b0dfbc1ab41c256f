# A revoked voter in reach keeps the key while a console has signed off

**Open.** Found by the tester of the changes to the seats, with two consoles and a relay. `revoke` ends with code 4, and does not say what it waits for. Release 3.0.0 changed the key. The test is `OpenBug.ARevokedVoterInReachLosesTheKeyThoughAConsoleHasSignedOff`.

**Cause.** It is the price of [keeping a quorum](revocation-leaves-no-quorum.md): that console was told that it may be switched off. Sign it on again, or retire it.

**Untried.** That console's seat could go too, but new commands might then rest on one disk.
