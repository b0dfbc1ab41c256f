# The forks that remain

A node acts only on its disk and on what it hears. So if two stories give the deciding nodes the same disks and frames, they act alike in both. Each fork below is paired with such a twin, in which the mesh must go on. No rule can stop the one and spare the other.

## Four old disks among nine voters

- **Fork.** Voters 1 to 5 make a command stable, unheard by the rest. 1 to 4 come back with their disks from before it. 5 and the command's console stay out of reach, and the others restart.
- **Twin.** No command was sent. The power failed at the time of those copies, and voter 5 and that console did not survive it.

The eight have the same disks in both. Asking all nine parts these two, but lets one dead voter stop the mesh after any power cut, and five old disks then fork it as before. With *a* voters allowed absent, a quorum meets only 5 − *a* of those that confirmed, so 4 − *a* old disks is the most that any rule bears. The mesh bears three with one absent.

Only memory outside the disk would tell the stories apart, and the boards have none. A boot count in the bundle adds nothing: a copy from before the named boot is blank already, and a later one has the same count. The file's inode would expose `cp`, but no image of a card, and on a file system that renumbers it would make every voter blank after a power cut.
Expected to fail: `OpenBugFourOldDisksForkTheLog`.

## Every card loses a command, and its console is late

- **Fork.** Every relay's card loses a command in a power cut. Its console returns after the wait, however long that is.
- **Twin.** That console sent nothing, and the power cut destroyed it.

The brief demands that one crashed console not block the mesh, so in the twin the voters must decide within some time. The fork takes a console that is later than that. A longer wait only moves the limit; it is 25 s, or a minute with no console on.
Accepting only once a second console has saved the command would bear one late console, but a mesh may have only one on, and two can be late.
`OrderTestimonyModel` shows both sides: nothing is lost within the limit, in any interleaving, and the command is lost past it.
Expected to fail: `OpenBugACommandIsLostIfEveryCard…`.

## go-on names a majority

- **Fork.** The named voters run on, out of reach. Or they made a command stable, and burnt with its console.
- **Twin.** They burnt just before, which is what `go-on` is for.

No frame crosses in either, so neither the nodes nor the tool can tell. Only the operator can, by walking the field. The tool refuses while it sees a majority answer, waits while it cannot tell, and says what would be lost.
What can be had is that the fork does not spread: [the chosen side goes on](console-back-after-go-on-halts-mesh.md), and a unit of the other keeps its log and raises an alarm. It can still spread to [a unit that lags and missed the order](sleeper-takes-given-up-commands.md).
Naming a minority beside an old disk is the first case again, with more absent.
Expected to fail: `OpenBugWithoutAMajority…` and `OpenBugACommandThatOnlyTheGone…`.

## Founders' entries are used twice

- **Fork.** A quorum of founders get fresh cards, and copies of their unused bundles. Every unit that remembers is off.
- **Twin.** The first founding, with those other units dead on arrival.

The cards hold the same bytes in both. The register cannot arbitrate: it is not on air, and a backup of it is the same bytes too. Waiting for every console would let one dud stop a new mesh, and consoles get fresh cards as well.
Wherever a trace is left, it is used: [a unit that keeps its bundle](restored-founder-entry.md) refuses the copy, and founders follow any node that knows a later view.
Expected to fail: `OpenBugFoundersEntries…`.
