# A console that started at the present hears no outcome of its earlier commands (open)

**Found by** the tester of the fixes to receipts. The receipt stays `delivered` though the target has reported.

**Cause.** A receipt now carries a mark of its entry's hash, so that none crosses a fork, and such a console has given that hash up. It is a regression, kept because a false `done` is worse.

**Not fixed, and nothing has been tried.** The console could keep the mark with each command.

**Test.** `ReceiptStory.OpenBugAConsoleThatStartedAtThePresent…`, expected to fail.
