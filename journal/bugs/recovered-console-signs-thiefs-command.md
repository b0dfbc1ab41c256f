# A recovered console signed its thief's command

The tester of proofs and revocation queued a command at a revoked console, and then gave that unit a new bundle. The gate read the command as `authenticated`.

**Cause.** A data folder belongs to a mesh and an id, and commands are signed when they are stamped.

**Fix.** The folder keeps the console's public key. When that changes, every open command becomes `in_doubt`, and is never sent.

**Cost.** A console that has been replaced before does the same once at this upgrade, since its folder has no key to compare.

**Test.** `VerdictStory.ARecoveredConsoleSendsNothingThatItTookUnderItsOldKey`.
