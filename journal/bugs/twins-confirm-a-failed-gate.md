# Twins could confirm a gate that failed

**Found by** the developers, who listed it as a known issue. Twins that stand apart were found only by their receipts, so the first "done" confirmed the command for some seconds.

**Fix, in part.** The usual twin is a replacement that is switched on while the old unit still runs. A node that boots over a minute after the mesh now asks after its own id, so such twins are known in under 40 s, with no command. Under load the question waits up to a minute more: asked at once, it shifted the stalls of a story in which a quarter of the field refills. That costs one flood for each such boot, and about four when many boot together. Questions no longer push a proof out of the eight places.

**Second fix.** Asking at every boot would cost 600 floods after a power cut, so twins that start with the field are still found by their receipts. The console now holds a "done" until 3 s after the first receipt that it has from that boot,
and for 15 s once it has heard two boots, which is when it asks.

**Cost.** The first command to a unit since it or the console started is confirmed up to 3 s later, if its application is quicker than that. One that restarts within 30 s of a receipt takes 15 s.

**Third fix.** After a console's restart, twins whose sheets ended at different entries were taken for one unit and its kept sheet, so "done" was held for 3 s and stood until the proof came. An entry that both sheets cover now waits the 15 s, and later ones do not (`DoneHold.AnEarlierEntryThatTwoBootsHave…`). That also delays the late report of a unit that has restarted.

**Still open.** A twin that is cut off, far behind, or whose receipt is lost. No fix is possible for one that is not heard: no wait tells it from there being none.

**Tried,** for one that is far behind, since that can still answer. The first receipt of every boot raised the question after its id, and "done" was held for 15 s. That cured `OpenBugSoDoesOneThatIsFarBehind`, and not the other two.
On 600 nodes and seed 101, confirming then took 20 to 22 s in place of 7 to 9, and `targeted-3` went from a cost of 0.54 to just past the promised 0.6. It was taken out: every sound unit would pay for a misuse that still could not be ruled out. And the mesh carries eight questions at a time, so most members of a zone would never be asked.

**Tests.** `TwinStory.ADistantTwinThatJoinsARunningMeshIsFoundBeforeAnyCommandNamesIt`, `TwinStory.DistantTwinsThatStartWithTheFieldNeverConfirmACommand`. `TwinStory.OpenBugATwinThatIsCutOffKeepsItsOtherFromConfirmingACommand` is expected to fail.
