# An undated command passes for newer than a data folder

**Found by** the tester of the fixes to ages.

**Cause.** A command with `waited_s=unknown` carries no wait, and a missing wait counted as none.

**Fix.** Its `vs_installation` is `unknown`. `act` goes by its stamp, so it still obeys and answers it.

**Test.** `FolderAge.SoMayACommandToUnits…`.
