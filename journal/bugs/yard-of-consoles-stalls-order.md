# With 64 consoles in one yard, the order kept stalling

**Found by** the tester of the order, with 20 relays beside them and 30% loss.

**Cause.** Up to four consoles share a reserved slot by turns, and all draw lots for the pooled ones. Each counted only those in its table of 48 neighbours, so several took the same turn.

**Fix.** Where a table overflows and holds 16 consoles, every member of the view counts as present.

| one simulated run each | delivered of 48, 30 s after the last | frames a second under that load |
| --- | --- | --- |
| before | 34 | 120 to 270 |
| after | 48 | about 90 |

**Test.** `LargePost.EachTurnHasOneOwnerThoughNoTableHoldsEveryConsole`. The whole story takes over a minute, and is not kept.

**Open.** A console's turn there comes only every 2 s or so, while `LagWatch` starts with a patience of 3 s. So a few running consoles are still dropped now and then, which pauses the order for 10 s or more.
