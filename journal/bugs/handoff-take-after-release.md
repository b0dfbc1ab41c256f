# Two consoles held a sector after a release that was still on its way

**Found by** the tester of the connectors. `take` exited with 0, the console's earlier `release` was then delivered, and another console took the sector.

**Cause.** `take` answered from the log alone if that named this console. `release` of a free sector had the same fault.

**Fix.** Both always send their conditional command, and succeed only once it applies. It has then overridden any earlier try. The cost: a holder that is cut off gets 4, where it got 0.

**Test.** `test_a_take_or_release_overrides_whatever_its_console_still_has_on_the_way`.
