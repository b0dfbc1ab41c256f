# A node could say that it had caught up too soon

**Found by** the developers, on paper. A story now shows it: the mesh's time leaps while one node is cut off, an old disk boots beside that node and trusts its time, and a newer disk then brings a commit point that passes it.

**Cause.** A boot takes a commit point past its first trusted time for proof that the order ran after it. With a lagging time, a saved one will do.

**First fix.** A commit point that passes over 30 s late is no proof, and the node waits for one that passes the present. A node that boots during a long pause therefore needs one more pulse, about 10 s. The patience doubles, so an order that lags still proves it in the end.
That missed a disk that came within the 30 s, and a command from that disk was given an age that was too small by the lag.

**Second fix.** A disk keeps the last break, and a boot tells it in its hellos. A trusted node that had not heard of it must have missed the leap, so it gives up its trust and passes the news on.
With one such hello, 1 seed in 30 lost it and still gave a false age. The node now repeats it for 20 s, and both stories held on 40 seeds.

**Cost.** A bit in the hellos of a node without trust, or 4 bytes after a break. Such a part has no ages until it rejoins. A break that only one disk knew of [expired commands everywhere](leap-on-one-disk-expires-commands.md).

**Third fix,** for a disk that does not know the break. Any boot is now a warning. A node that is not yet current waits for the order to pass the time of that boot.
A node whose commit point has stood for 100 s gives its time to no boot, and no age or bound to stamps up to that boot, until it has seen the order run. It asks for a pulse to see that.

**Its cost** falls only on a mesh whose time has stood still once. Twenty relays that restart 2 s apart catch up in 7.0 s on average, against 5.7 s; after a power cut it is the same as before.

**That doubt was too wide,** as the tester of the order found. In a mere pause, a restarted gate got no time, and so could not read a live "close". Behind a relay that came back after two minutes, a follower was held 4 to 5 s, and got a "close" as `expired` that had been live on arrival.

**Fourth fix.** Only a disk that is ahead of a node shows that the order ran without it. So a boot tells its saved commit point, and the doubt covers just the stamps between the two. In a pause, or at a link that comes back, there are seldom any.
So narrow a sign needs no 100 s, which had left a lag of seconds open. It waits 10 s, so that a node which is merely being repaired holds up no boot. It costs 4 bytes in the hellos of a restarted node, until it has trust.
A voter in reach was no use as proof: voters can be cut off too.

**Fifth fix.** A node that had had trust for under 10 s took no warning, and one that could not hear the boot got none: a gate two hops from the disk called a command of 314 s 15 s old.
The stand is now measured by the commit point's own age, and one of 100 s needs no hello. A later stamp was made after that commit point, whatever time did since, so it is bounded from there and not left without a bound. A long expiry thus holds no reader up, which was what sank the third fix.

**Its cost,** in a mesh whose time has stood still once: after a pause or a cut of over 100 s, a relay gives no ages until it has seen the order move twice, 7 s in one story. Readers wait that long at an expiry which is shorter than the pause.

**Sixth fix.** The tester of the record showed three more ways, on real processes. A node that had run since the founding took no warning, though a unit that was switched on before the founders is ahead of it.
And the doubt ended once the order ran again, even if it ran on the doubter's own time after a power cut. That node then vouched for the whole field, or a siren took a leap that the field made as it started for time passed, and sounded 60 s early.
Every node now heeds a disk's hello, and one that had been cut off ends its run. Doubting a run from the founding with no hello too was tried: every late command then arrived without an age, and `ExpiryStory.ALateCommand…` failed.
What such a node had missed has no age there for good.

**That fix had three faults,** as the tester of the core's fixes found. A relay that merely restarted, with a disk a little ahead of the gate behind it, left that gate with a false leap, and a live "open" with no age for good. A second cut-off relay restored the ended run with its next hello. And since the fifth fix, the first commands after a long pause came without an age, so a gate refused them.

**Seventh fix.** Only the boot whose disk ended a run can mend it, since it gets its time from a node that has no doubt of that disk. Its word also takes back the break. Other neighbours vouch only from the gap's end.
Readers wait for an age that such a doubt withholds, for 10 s from the disk's hello or from the stamp. Nothing changes on the air.

**Its cost.** That wait, also for a command with no expiry. If that boot was never heard with trust, [the gap stayed](dead-witness-leaves-a-gap-in-ages.md).

**Weighed, and not built.** Without leaps, two parts of a field could not share slots. A leap in the log needs a view change before any command on the new time, which stops the order at every leap. A small leap on purpose, by the node that hears the disk, would outrun the disk's data, but one false alarm would void ages everywhere.

**Still open.** A node whose commit point is under 100 s old, or whose run goes back to the founding, must hear the disk's hello before its data. To any other it looks like an idle mesh that has been given a command. Closing it needs every frame to say whether its commit point was heard live.

A relay that missed a leap could also [hide a later power cut](returning-relay-hides-power-cut.md).

**Tests.** `RestartStory.ACommitPointFromADiskProvesNothingToANodeWhoseTimeLags` and those after it, `RestartStory.ARelayThatBootsInALongPause…`, `RestartStory.ALinkThatBootsAfterMinutes…`, `AgeStory.AfterALongPause…` `AgeStory.AMeshWithNoConsoleOn…` and `TrustedTime.WhatADiskBrings…` with the three after it. `RestartStory.OpenBugNorIfItsOwnOrderHasStood…` is expected to fail.
