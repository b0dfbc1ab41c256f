# A console with a full card holds its event back

**Found by** the tester of the clients. Its 503 said that it sends the event, and no other console had it after 100 s.

**Cause.** `post_bulletin` waits for a durable write, and a console unicasts nothing.

**Fix.** A console that has not saved its own event sends it to another, as a relay does. An only console with a full card answers no event, so it never saw a unit's fifth. Each later repeat of the first four now takes an untried one along.

**Tests.** `EventStory.AConsoleWhoseCardIsFull…` and `EventStory.AnOnlyConsoleWhoseCardIsFull…`.

**What the tester of the fix found.** Once the order had dropped that console, only appeals reached it. They now take turns too.
