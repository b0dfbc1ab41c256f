# `--add-authority` shut out a console that had been added

Found by the tester of zones, names, proofs and the register. It refused an urgent close as soon as another console had proved a command.

**Cause.** Any proof in the log was taken to show that the register which added it was an old copy.

**Fix.** A console that has caught up on a whole log with no proof saves that, and stays. Any other cannot tell, and refuses; its alarm now names both remedies.

**Cost.** A console from an old copy that starts before the first proof is missed, until [an introduction](silent-console-can-be-impersonated.md) shows that the authority lacks it.

**Test.** `AKeylessConsoleThatCameBeforeTheFirstProofIsNotDisowned`.
