# An order to go on has its own ballot

**Problem.** The survivors voted in the view's ballot, so an order that failed left a proposal, acceptances and a choice behind. The first cure picked out a stand-in's proposals by their shape. `OrderModel/InterruptedGoOn` then cut orders short at every stage, on real `Order` objects. All 5 cases with a stand-in passed, and all 11 with a surviving voter failed.

**Decision.** An order that calls a majority gone has a second ballot box, second notices and a second saved vote. A void order's are dropped whole. `has_lapsed`, `stand_in_behind`, the replay of answers, `views_refused` and `Voter::is_replaced` are gone, though the timer of an objection lives on in `GoOnRole`. All 16 cases pass.

**Rejected, by reasoning.**

- A fresh start for each serial. An operator who runs the tool twice would then get two histories, if some node had moved by the first order. So an order that replaces a standing one inherits its vote.
- Letting the gone voters work on while the order stands. They would race the survivors, and that could fork the log.
- An own ballot for every order. Where the gone are no majority, the survivors meet every quorum, and only the shared ballot makes use of that.

**Cost.** Each such vote names its order, in about eight more bytes.

**Left.** Survivors that die after they have moved need a second order.
