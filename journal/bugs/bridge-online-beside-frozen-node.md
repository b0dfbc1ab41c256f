# The bridge stayed online beside a frozen node

A known issue of the developers' own.

**Cause.** A frozen node keeps its connections open, and the bridge asked it nothing while no command came.

**Fix.** The bridge asks for the status once a second, and ends its session after ten seconds with no answer. They are counted in turns of its own timer, so a bridge that was itself frozen or busy blames no node.
The request does not block, so a command that comes meanwhile goes to the node as before.

**Cost.** One request a second. A command that is published during the freeze counts as old as the end of the session.

**Test.** `test_the_bridge_is_offline_for_as_long_as_its_node_is_frozen`. `test_a_command_outlives_a_bridge_that_dies_while_submitting_it` took any unread byte at the node for its command, and now tells the two requests apart by their length.
