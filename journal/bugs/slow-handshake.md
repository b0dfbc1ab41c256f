# A unit was slow to agree on its clock's name, so a gate did not open

**Found by** the soak and the fault search, and listed as `clock-unshared`. New commands had no known age for 40 s, or for minutes behind one weak link.

**Cause.** A hello that collided at a meeting used up its try and its echoes, the gap soon grew to 10 s, and a lost question was not asked again.

**Fix.** The last row of [the trials](../soak-under-load.md#the-slow-handshake): a hello before its time counts for nothing, a node asks up to 30 times, and the gap doubles every eighth try. Seed 3071200246 of the fault search failed before, and passes. That probe of 120 seeds was not run again.

**Cost.** Frames in an idle field's first 90 s, on four paired seeds: +0.9%, +0.4%, +1.8%, +0.0% on 600 nodes, and -1.5%, -0.9%, +1.6%, -1.1% on 30. A node whose questions are never answered sends 30 hellos in about 35 s, once.

**Tests.** `Handshake.AQuestionThatWasLost…` and `Handshake.AHelloBeforeItsTime…`.
