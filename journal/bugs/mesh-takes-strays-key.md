# A working mesh took the key of a drill from a forgotten card

**Found by** the tester of the core. A drill included `revoke`. The register and all cards but one were put back. When that one came on, the mesh moved to the drill's key. A sound gate that the drill had revoked was shut out, or a unit that the mesh had revoked since read again. Release 3.0.0 does the first too.

**Cause.** A node doubted only the keys of views that `go-on` had left behind. A drill's views look like the mesh's.

**Fix.** A wrap comes with the sender's sitting in the asker's view. If that is not the asker's own, the asker gives way only as it would over a log: its order stands while the other's works.
An emptied unit may now take the stray's key without the mesh following it. So it calls, and a node whose order works calls it back. That also frees it where the two keys have one number.

Two simpler rules were judged on paper. "Take no key while the order works" leaves a mesh open after a power cut, or with its consoles off. "Take none from another sitting" shuts out for good a unit whose view was lost with no command.

**Cost.** 2 bytes a wrap, and a bit in each answer, call and greeting. A unit with a lost view that has also missed a key rejoins at least 70 s later.

**Left.** The stray with the later key raises the alarm, and the mesh none, since it cannot read it.

**Tests.** `AfterADrill.*`, by radio and by link.
