# An event did not cross three IP links, or follow a console onto its link

**Found by** the tester of the connectors. Over three links it never came. To a truck that had left the radio's range it took 110 s.

**Cause.** Events had only unicast. Ways end at 120 frames, of which each link takes 40, and a stale way by radio beats a link for over a minute.

**Fix.** A unit that stays unanswered [floods an appeal](../carriers.md).

**Test.** `CarrierStory.AnEventCrossesAnyNumberOfLinks` and `AnEventFollowsAConsoleThatLeavesTheRadiosRangeAndKeepsItsLink`.
