# A console that had sent nothing could be impersonated

A known issue of the developers' own. In a mesh that got its authority later, a command with no proof in such a console's name was not `forged`, and raised no alarm.

**Cause.** Only a console's first proof shows that it has its keys, and the operator had to send that.

**Fix.** A console that has keys and no proof in its log sends an *introduction* as soon as it is admitted. It has an order's mark, so no application takes it for a command.

It lists the consoles that the authority began with, which mends a second issue. A console that was added from a register older than the authority, and started before the first proof, sent forged commands with no alarm.
Now a console with no keys stops at an introduction that lacks it, and at an order that voids it, and calls its later commands `forged`.

**Cost.** One entry for each console of such a mesh, and one more whenever a console starts on an empty disk.

**Left open.** A console that has never run with its keys. No node can tell it from one that still runs without them, whose commands must count (`Proofs.OpenBugNobodyCanPassForAConsoleThatHasNeverRunWithItsKeys`, expected to fail).

**Tests.** `VerdictStory.NobodyCanPassForAConsoleThatHasItsKeysAndHasSentNothing`, `AConsoleFromAnOldRegisterIsDisownedEvenIfItCameBeforeTheFirstProof`, `ARevokedConsoleWithNoKeysKnowsWhichOfItsCommandsAreForged`.
