# One account of the seats

**The problem.** Testers stopped small meshes with the manual's own steps, and saw dead voters count as spare. The status, sign-off and revocation each had their own idea of who votes, and took a voter for alive until it was shown dead.

**The choice.** `Seats` keeps each voter's last own word, by node and across views, and replaces `VoterEvidence`. `VoterWatch` and `Silence` still decide when to call the roll, so the timing of a mesh without sign-offs or retirements is unchanged.

**A wrong guess.** At first any `held` past the view's start counted. A restarted console then learnt the dead voters' old watermarks from its neighbours, and said "4 to spare 305 s ago". A sign from before the boot now counts for nothing.

**Retired seats.** Giving them up after a fixed wait, as a revocation does, was rejected: with two of five voters dead, retiring a third would leave two of four, and stop a mesh that worked. So most of the voters that stay must first answer a call. In a mesh with no volunteer, `provision --retire` therefore takes some 20 s longer.

**Where the majority needs the barred vote.** All three options were built, in this order.

| option | outcome |
| --- | --- |
| the seat goes whoever is left | The key changes, and the order stops. |
| the seat stays | The order works, and a thief keeps the key. |
| as few absent voters as it takes leave with it | Chosen. Both work. |

The old view's majority decides this like any other change, and the voters that stay have the whole log. Of five with two dead and one revoked, three seats are left, which bear as much as four. At worst one is left, and then no other unit was going to stay on.

**Offers.** A notice that withdraws an offer would race with the plan that heeds it. So a sign-off waits until the view has ended or the offer has lapsed, which takes up to 40 s in a narrow field.
