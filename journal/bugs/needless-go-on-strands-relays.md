# Relays that had a needless `go-on` never rejoin

Found by the tester of the order's fixes. Two relays were cut off, and `go-on` at one named the voters, which ran on. After the heal the two stayed in their own view, short of the log, and said "Delivering" with no alarm. The alarm showed on the sound side.

It was caused by the leap of view numbers that keeps a returning unit from halting the mesh: before that, they rejoined. Their view now outranks the mesh's, and they ignore the longer log of a node that they take for left behind.
The leap stays, since the old bug stopped a whole mesh after a rightful `go-on`, and this one takes a mistaken one.

**Fix.** Only the sound side can know: it refuses the other's checkpoints while its own order works. It floods a notice, and every node of both parts raises an alarm that says what to do. A part with no console also reports `cut_off`, and is not `caught_up`. All of this ends three minutes after the remedy.

**Rejected.** Watching for a neighbour's log that grows: an idle mesh shows none, and relays further in hear no such neighbour.

**Found on the way.** A lone relay stays in the view that the order made, and so goes on offering that decision. A running mesh in the ended view kept it as its own, though it could not apply it, and could then never end that view. It now refuses such a decision.

**Left.** The relays do not rejoin by themselves, since that takes a guess.

- **Bug.** The order was needless, and the old view's majority runs on.
- **Twin.** The order was rightful. The relays took a console in, which had a command accepted and left. The lost majority is then switched on again, and runs on.

A relay that lags, or the far side, hears the same in both: two histories that both work. Only the operator knows which was chosen. If the mesh leapt over the relays' view, it would undo the twin's order, and lose that command.
The relays could agree by Paxos that their history is empty, and give it up. But each would then go back to a lower view number, which frames, notices and votes all rely on never happening. That was not built. They must be emptied together. Expected to fail: `OpenBugTheRelaysRejoinByThemselves`.

**Tests.** `NeedlessGoOn.*`.
