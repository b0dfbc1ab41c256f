# When a third console's IP link returned, an old "open" undid a confirmed "close"

**Found by** the second tester of the clients' record. Two linked consoles were away, and one held an urgent "open". The other returned first. The gate opened, and nobody was told.

**Cause.** A linked console has a clock of its own, so its return is a break in the order's time. Every span's end moved up to that break.

**Fix.** The span that was saved as the command was taken is used in the same boot too. A clock that bridges join to the saved one only widens it.

**Tests.** `SavedSpan.NorDoesALinkedConsoleThatReturnsAfterAnother`.
