# Relays that had a needless `go-on` never rejoin

Found by the tester of the order's fixes. Two relays were cut off, and `go-on` at one named the voters, which ran on. After the heal the two stayed in their own view, short of the log, and said "Delivering" with no alarm. The alarm showed on the sound side.

It was caused by the leap of view numbers that keeps a returning unit from halting the mesh: before that, they rejoined. Their view now outranks the mesh's, and they ignore the longer log of a node that they take for left behind.
The leap stays, since the old bug stopped a whole mesh after a rightful `go-on`, and this one takes a mistaken one.

Open, and no cure has been tried. The tester suggests an alarm, and no `caught_up`, while a neighbour that was left behind has a longer log that still grows.

Test, expected to fail: `GoOnStory.OpenBugRelaysThatWentOnNeedlesslyRejoinOrSayThatTheyCannot`.
