# A card that was forgotten after a drill stopped the restored mesh

**Found by** the tester of the seats, also on 3.0.0.

**How it showed.** All cards but one were put back after a drill with no commands. When the last returned, the mesh adopted its later view, in which every voter counted as wiped. If the mesh had new commands, it refused the view, but the stray never halted. A stray in another view could also pass on its drill's notices.

**Cause.** Across views, only logs were compared, and these did not differ.

**Fix.** [Sittings](../sittings.md).

**Tests.** `Either/Outpost.ACardForgotten…`, `ACardWithAShorterLogHaltsToo` and `ADrillsEventDoesNotReachTheConsole`, and `swarm --trait copied_field`.
