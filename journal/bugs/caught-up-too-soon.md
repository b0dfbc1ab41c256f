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

**Its cost** falls only on a mesh whose time has stood still once. Twenty relays that restart 2 s apart catch up in 7.0 s on average, against 5.7 s; after a power cut it is the same as before. A node that restarts during a pause or a cut of over 100 s has no mesh time until that ends.
Its neighbours know no age for commands that were stamped in that pause, until the order has moved twice.

**Still open.** If the commit point has stood for under 100 s, such a disk's command still gets an age that is too small, by the lag. An idle mesh stands for 50 s anyway, so doubting sooner would take the age from live commands whenever a neighbour restarts; that was not tried.
Only the nodes that hear the boot's hello are warned. Closing both needs every frame to say whether its commit point was heard live.

**Tests.** `RestartStory.ACommitPointFromADiskProvesNothingToANodeWhoseTimeLags` and those after it, and `RestartStory.ARelayThatBootsInALongPause…`. `RestartStory.OpenBugANodeWhoseTimeLagsBySeconds…` is expected to fail.
