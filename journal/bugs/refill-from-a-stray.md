# A new unit delivered a drill's commands

**Found by** the tester of the order, on real processes. A new unit adopted the mesh's checkpoint, refilled from a relay left from a drill, and delivered 31 of the drill's "open" where the mesh had "close". Some runs delivered garbage.

An entry was delivered once it chained onto the one before, as any history's does. And its own stamp said how many bits of hash checked it, which for garbage could be none.

Entries now [come only from the same view](../badges.md), by radio or by link, and a node serves none that is in doubt. A stamp that is too wide for the mesh's age is refused.

**Tests.** `Log.NoGarbageIsDeliveredOrHaltsIt` and `Log.ServesItsPastAfterALeap…`.
