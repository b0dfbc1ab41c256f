# An upgraded valve restores "valve -5" as 5

**Found by** the tester of the core.

**Cause.** The old file's action was copied, with [that release's misreading](act-number-lost-sign-and-point.md).

**Fix.** It is read anew from the saved command.

**Test.** `FileOf300.RestoresANumberAsItWasTyped`.
