# A relay that returned beside strays forked the mesh's log

**Found by** the tester of the order, on real processes. Strays from a drill ran under load with the mesh's view number. A relay came back after five minutes, and up to 14 of 18 nodes delivered garbage at an accepted command's index.

The relay had forgotten who was a stray, but could still open their data frames, which showed no lineage. It mixed their symbols with the mesh's, and passed those on. Reading showed two more ways for a stray to be forgiven: its view number moved on, or its log outgrew ours.

Every frame that feeds the decoder now shows [its view's name](../badges.md). Silence ends only the alarm, and only evidence or a new boot ends the shunning.

**Tests.** `FrameCipher.ABriefFrameShowsItsViewInNoMoreRoom`, and in `ForkWatchTest`, `AFrameWithNoBadge…`, `SilenceEnds…`, `AStrayStaysOne…` and `AStrayWhoseLogOutgrows…`.
