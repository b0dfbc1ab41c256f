# The heal of a single link waited for a rare hello

**Found by** `OpenBug.RelaysBehindOneLinkCatchUpInFiveSecondsInAnIdleMesh`, whose worst seed went from 21 s to 24, 27 and 37 on new draws.

**Cause.** No change had slowed it. In an idle mesh only a hello from one of the link's two ends shows a heal, and theirs are 18 to 54 s apart. The recorded 21 s was luck.

**Fix.** A relay that has heard just one of its listed neighbours for 72 s calls every 8 s. The median of the eight seeds fell from 20.9 to 10.2 s, and the worst from 37.3 to 14.5.

**Not built.** The same for every relay with one neighbour, which would cost a small idle mesh frames for ever.

**Left.** It still misses 5 s. A cut of under 72 s gains nothing, nor does one of over five minutes, after which the neighbour is forgotten. Such a relay sends up to 21 more hellos for a neighbour that has died.
