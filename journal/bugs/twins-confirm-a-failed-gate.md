# Twins could confirm a gate that failed

**Found by** the developers, who listed it as a known issue. Twins that stand apart were found only by their receipts, so the first "done" confirmed the command for some seconds.

**Fix, in part.** The usual twin is a replacement that is switched on while the old unit still runs. A node that boots over a minute after the mesh now asks after its own id, so such twins are known in under 40 s, with no command. Under load the question waits up to a minute more: asked at once, it shifted the stalls of a story in which a quarter of the field refills. That costs one flood for each such boot, and about four when many boot together. Questions no longer push a proof out of the eight places.

**Still open.** Twins that start with the whole field, or while four such notices stand, or that are cut off from each other then. Asking at every boot would cost 600 floods after a power cut. Holding each "done" back does not close it either: no wait tells a missing twin from a slow one.

**Tests.** `TwinStory.ADistantTwinThatJoinsARunningMeshIsFoundBeforeAnyCommandNamesIt`. `TwinStory.DistantTwinsThatStartWithTheFieldNeverConfirmACommand` is expected to fail.
