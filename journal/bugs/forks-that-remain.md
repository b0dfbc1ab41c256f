# The forks that remain

Each was known. In each, the nodes that must decide see just what they see in a harmless case in which they have to go on. So a rule that stops the one stops the other.

| fork | looks the same as | what was done, and what was rejected | test that is expected to fail |
| --- | --- | --- | --- |
| Four of nine voters have old disks, and all that remember are out of reach. | a power cut with one voter dead | The limit rose from two to three after a power cut. Asking all nine bears four, but then any one dead voter stops the mesh. | `OpenBugFourOldDisksForkTheLog` |
| Every relay's card loses a command, and its console is late or has lost it too. | a console that the power cut destroyed | The wait is 25 s, or a minute with no console on. Without a limit, one crashed console blocks the mesh. Waiting without limit only while no console is on would withhold, with sound cards, commands that were accepted and not yet delivered. | `OpenBugACommandIsLostIfEveryCard…` |
| `go-on` names a majority that runs elsewhere. | a majority that has burnt | The tool now counts wiped voters as gone, never calls an unknown case safe, and refuses to discard a majority that answers. | `OpenBugWithoutAMajority…` |
| Copies of the founders' entries are used a second time. | the first founding | Founders wait for any console that knows a later view. A copy is the same bytes, and there is no authority on air to ask. | `OpenBugFoundersEntries…` |
