# A saved proposal looked unfillable

**Found by reading,** and then reproduced on real `Order` objects.

After a power cut in which the voters' cards lost their acceptances, the leader repeats a proposal that only a console saved, if it can fill it. `can_fill` hands the proposal's ends to the timeline, and read the result before the timeline had matched them. So its first answer could be a wrong "no", and the leader then made a decision of its own.

That flaw was old. It became a fork once a dropping decision also ordered the others' waiting messages: the first proposal voids a dropped console's message and keeps a later one, a relay delivers that, and the new decision revives the void one at the same index. It takes an idle console that testifies below the cut.

The leader now decides only once the timeline has no news.

**Test.** `OrderSavedProposal.IsRepeatedThoughAnIdleConsoleTestifiesBelowItsCut`. With the cure (`6f59d795`) reverted, it fails with "two logs differ".
