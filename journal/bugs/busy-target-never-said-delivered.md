# A busy target never said "delivered"

**Found by** the tester of the core, with a card that took longer over a write than the gap between its commands.

**Cause.** It told of no delivery while its newest command was still being saved, and one always was.

**Fix.** It tells of all that it has delivered.

**Test.** `Receipts.ADeliveryIsToldThoughALaterCommandIsStillBeingSaved`.
