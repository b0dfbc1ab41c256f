# `act` refused the commands of a topic that had yet to start

**Found by** the tester of `act`'s rewrite and the tools' fixes. After an upgrade from 3.0.0, the pump started 2 s before the valve, and "valve 0" failed as "not understood".

**Cause.** The valve's file passed for the pump's under a former name.

**Fix.** Every file in the folder keeps its claim to its commands.

**Test.** `TwoTopics.ButItMayBeOneThatHasYetToStartSoItKeepsItsCommands`.
