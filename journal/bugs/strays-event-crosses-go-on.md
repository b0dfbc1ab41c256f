# After a true `go-on`, a stray's events reached the mesh

**Found by** the tester of the fixes to keys.

**Cause.** Every notice crossed between two histories, so that word of a split could. An emptied unit also kept what it had heard when it moved to a later history.

**Fix.** The later history knows its own past. It takes notices from an earlier one only if that is in one of its sittings. Word of a split is taken from anybody. `EventTrial` makes the same comparison.

**Cost.** Lost units that resumed by themselves count as a drill's. Their events reach their own consoles, and the mesh's only once they have rejoined.

**Left.** If the drill had the `go-on`, and its view is the later, its events still cross. A sensor that had a needless order before the mesh's last power cut looks the same, and to lose its fire is worse. `BesideAStrayConsole.OpenBugNorIsOneListed…` is expected to fail.

**Tests.** `BesideAStrayConsole.AMeshThatHasGoneOn…`, `NorDoesAnEmptiedUnit…` and `TheEventOfAUnit…`.
