# An emptied unit took the history that go-on gave up

**Found by** the tester of the order's fixes. A relay was emptied in range of the mesh and of a unit of the lost side. In five starts of eight it took that unit's view, and halted or delivered the given-up commands.

**Cause.** That unit still answered requests for a checkpoint, and an empty node adopts the first. Its tip then made it refuse the mesh's.

**Fix.** A node gives no checkpoint of its own within a minute of hearing a neighbour that an order to go on has put ahead of it.

**Rejected.** Silence for as long as the alarm stands: after a mistaken `go-on` the running mesh has the alarm, and must serve the other side once that is emptied.

**Cost.** While a mistaken `go-on` stands, the nodes that hear its side serve no checkpoints, even to their own.

That left a lost unit that has not heard the mesh, and cannot know.

**Second fix.** A data folder that has never seen the order work delivers nothing that it fetches. It refills, forwards and answers as a voter all the same. If it then hears a history that an order to go on began, it drops its log and takes that one. Nodes of two histories no longer refill from each other, or halt for each other's tips, in either direction.

**Rejected.** Taking history only from a neighbour with evidence of the order: a paused mesh may need the emptied unit's answer, or its forwarding, to resume. Keeping back at every empty log: `RestartStory.ANeighbourThatIsItselfCutOffProvesNothing` showed that this also stops a unit that was in the mesh before its first command.

**Cost.** An emptied unit delivers its first entry only once it is current, and none while the order is paused or it is cut off. Expected to fail: `OpenBug.AnEmptiedUnitDeliversWhatItHasFetched…`.

**Third fix.** A node whose records were damaged rejoined as a wiped one, but its folder counted as having seen the order work. The record `rejoining` now says otherwise, across restarts. Such a node also kept its outcomes, which name indexes, and told them for the new history's commands. It now drops them, as a wiped one does. So an outcome that had not reached its console is lost with the damage.

**Fourth fix.** The second tester of the order found that an order to go on which 3b5eb44 carried out left no mark in any view, so both sides pass for one history, as after a fork by old disks. An emptied unit kept the log that it heard first, and halted itself and its neighbours. If that log was the shorter, it could even deliver it, once it saw the mesh's order work.
A provisional log now starts over at any later view that it does not fit, and at any leap if it has halted. At other leaps its entries become a copy, which the next entry proves or rejects. Neighbours that had halted for its old tip resume when they hear the new one.

**Rejected.** Keeping a provisional tip out of hellos: a halted neighbour resumes only on hearing that tip, and the order may need that neighbour.

**Cost.** After a second leap, an emptied unit serves its entries again only once the next has come. A rejected copy raises its alarm.

**Two leads, both true.** A unit that started at the present beside a lost one told of a first index, and lowered it on starting over, so a reader that began there missed commands. It now tells of a late start only once it has seen the order work. In a successor, given-up entries that waited behind the inherited gap outlived the start-over. They are dropped.

**Left.** [A unit that kept its disk](sleeper-takes-given-up-commands.md). And an unmarked fork whose lost side reached a later view than the mesh has. The emptied unit would have to go back to a lower view number, [which no node can](needless-go-on-strands-relays.md), and until it sees the mesh's order work, a later view is just what a mesh with old disks must follow. Expected to fail: `ForkAndALaterView.OpenBug…`.
It is worse than was recorded: the emptied unit brings that view to the mesh, which stops, as it would for the lost unit itself.

**Two attempts at that,** in the simulator. Both let a provisional node go back to the founding view, as if it had been emptied again.

- *When its log halts.* It never does in time. The mesh's nodes take its checkpoint first, or halt for its tip.
- *When it hears an earlier view of its own history.* That cured the story, also with a longer log in the mesh or a greater lead in views, and passed 400 seeds of the fault search. But a neighbour that merely lags looks the same, so nodes of a sound mesh threw their refill away. In `CrowdStory.AHundredNeighboursRefillEmptyDisksAtOnce` one had fetched 580 entries for a log of 302, and missed the limit.
  By reading, a relay beside a laggard that cannot follow would start over for as long as the order is paused, and a blank voter would forget its promise within one boot. It was taken out.

What tells the two apart is a commit point of the earlier view that lies past the later one's start. Frames give only a count of messages, which shows that only if the mesh's log is the longer.

**Tests.** `GivenUpHistory.*`, `ProvisionalLog.*`, `ForkAndAnEmptiedUnit.*`, `HistoryChange.ARefillMixesIn…`, `test_an_emptied_unit_that_first_hears_a_lost_one…`, `CatchUp.ANodeThatHearsItWasLeftBehind…` and `ANodeServesAgain…`. The fault search now brings destroyed voters back.
