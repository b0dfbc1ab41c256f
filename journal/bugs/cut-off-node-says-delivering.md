# A cut-off relay said "Delivering" for 100 s

**Found by** the developers, who listed it as a known issue.

**Cause.** A relay went only by the age of its evidence, which must allow for two idle pulses.

**Fix, in part.** A relay that hears no frame at all is cut off after 600 s divided by its neighbours, and 45 s at the least.
The summary no longer claims the present: it says "Delivering as of 42 s ago".

**Still open.** Relays that are cut off together take 100 s, and a console in a larger part takes [a minute](cut-off-console-notices-late.md). Such a part looks whole until a pulse fails. A pulse costs two frames a node, so one every 15 s would by itself take an idle mesh past its bound of 0.1 a second.
No rule can do it without traffic: a relay beside one neighbour often hears nothing for 30 s in a sound mesh, just as it does when both are cut off.

**Tried.** On the benchmark's `idle`, at seed 101, a pulse every 8 s costs 0.157 frames a node a second, where one every 50 s costs 0.084. One every 25 s costs 0.099, so it would halve the lag there and leave no margin, while [small meshes are over the bound already](small-idle-mesh-over-bound.md). Neither was kept.

**Tests.** `StatusStory.ARelayThatLosesManyNeighboursSaysSoWithinAMinute`. `IdleMesh.ARelayThatIsCutOffClaimsNothingOfTheTimeSince`. `StatusStory.RelaysThatAreCutOffTogetherSaySoWithinAMinute` and `OpenBug.ARelayThatIsCutOffSaysSoWithinTenSeconds` are expected to fail.
