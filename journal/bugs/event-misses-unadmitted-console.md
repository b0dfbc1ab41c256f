# In a cut-off area, an event did not reach a console beside it

**Found by** the developers. It was a known issue of 3.0.0.

**Cause.** Ways and appeals led only to the consoles of the view, and a cut-off area cannot admit one.

**Fix.** Appeals go first to the consoles that ask to be admitted, and then wait only for one try by unicast.

**Tests.** `CarrierStory.AnEventReachesAConsoleThatCannotBeAdmitted`, and `test_an_event_reaches_a_dropped_console…`.
