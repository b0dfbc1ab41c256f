# Showing that a later view comes from ours

**Problem.** Badges tell two views of one number apart. Nothing told whether a later view descends from ours, so a card that was forgotten after a drill could move the whole restored mesh into the drill's view. See `bugs/forgotten-card-stops-mesh.md`.

Only the last option was built. The others were judged on paper.

| option | outcome |
| --- | --- |
| a node whose order works adopts no later view from a stranger | An idle order counts as working for 100 s, so a truck that drives to new neighbours would wait that long. No help after a power cut. |
| compare the sources that both views should share | Blind once the drill has restarted its console. |
| carry the names of the last N views | A drill makes any number of views. |
| carry the names of the last 64 views that replaced most voters' boots | Chosen. A copied or restored card must boot, so one side of a fork begins such a sitting. It needs no clock and no wait. |

The later view knows both sittings, and tells the earlier in its objection. A view can also be lost with no command lost. So the earlier node yields if its log is shown to lead into the other's, and only the other's order works. At first it did so at once, and seed 70069 of the copied field showed a unit of an idle, sound mesh follow the drill. It now yields only when it would otherwise halt, after 70 s of watching.

**The search.** Its drill was once made to have a command always, since strays that rightly rejoined failed the drill's checker. That left out the case that sittings are for. Now a stray answers to the real checker from when it enters a real view.

**Cost.** A whole checkpoint grows by about 3 bytes a sitting, and about 200 at most. Eight were kept at first, and a drill of eight power cuts could still stop the mesh (`RestoredVoters.ADrillOfMany…`). A hello pays with 16 bits of its tip's hash, which keeps 40. An objection grows by about 3 bytes. Notices from a new boot in another view wait for its hello, or until the views are level. A node that yields rejoins [within seconds](bugs/restored-voters-shun-relays-for-a-minute.md), or after 71 s if the voters differ, where it took 1 s.

**Left.** A drill with 64 or more power cuts is judged by logs alone, as before, and so is [a stray that went on alone](bugs/drill-with-go-on-captures-mesh.md). If the forgotten card is on when the restored cards first boot, its view does descend from theirs. That cannot be told from old disks, so the mesh takes it, and waits for `go-on`. To refuse it would give up commands that only that card remembers. Expected to fail: `RestoredVoters.OpenBugTheMeshResumesThoughTheyAreOnWhenItStarts`.
