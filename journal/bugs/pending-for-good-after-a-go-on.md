# A command stayed `pending` for good after a `go-on`

**Found by** the tester of the order. A console heard the votes for its command before it had an earlier one, and lost power. The rest went on without either.

**Cause.** Its book called the command accepted, which it tells nobody without an index. So it followed, and queued again only what the book called pending.

**Fix.** On entering a history, an acceptance with no index is pending again, and the console's last accepted id goes back with it.

**Tests.** `CommandQueue.AnAcceptanceWithNoIndex…`.
