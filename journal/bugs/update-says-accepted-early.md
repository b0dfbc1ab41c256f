# An embedded console was told `accepted` of commands that were forged

**Found by** the tester of the core, with a console that was revoked while it refilled.

**Cause.** `Node::command()` says `pending` until the entry is judged. The updates in `Effects`, and the answer to a retry, went round that rule.

**Fix.** All three follow it. A command whose entry the console has skipped gets a further update.

**Cost.** A host that follows updates hears `accepted` one sync later, or after a refill's verdict, as the API's clients always did. The simulator is such a host.

**Test.** `UpdateStory.AtAConsoleWithAGapNoUpdateSaysAcceptedTooSoon`.
