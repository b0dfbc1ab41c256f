# `GET /v1/commands` broke off under load

**Found by** a tester, as a lead. It shows when a long list is read slowly while the console takes commands.

**Cause.** A list is sent in parts, and was cut off if a command had been forgotten before its turn. Only a follower needs that.

**Fix.** A plain list leaves such a command out. It had ended, since no open one is forgotten. No cost.

**Test.** `test_a_list_ends_whole_though_commands_are_forgotten_while_it_is_read`.
