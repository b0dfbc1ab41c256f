# `successor` listed a superseded "open", and left the "close" out

**Found by** the tester of the operator's tools. It was made from a relay.

**Cause.** Where a zone's members are unknown, the list kept its last entry.

**Fix.** The zone is folded as one unit, by its commands' spans. A line says if the node cannot tell.

**Test.** `test_a_relays_list_has_no_superseded_open`.
