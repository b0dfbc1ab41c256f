# Ending a drill over the air

**The problem.** After a drill, gates restored the drill's last position at their next start, timed commands still ran, and sectors stayed held. The only remedies were a new mesh, with a visit to each unit, or putting copies of the cards back. Crews did the second. One forgotten card then held the others' true past, and three known issues came from that.

**The rule.** The register signs "a new incident begins after index N". The entry counts only at index N + 1. Everything that was ordered before it is past.

## Options for the record

| option | verdict |
| --- | --- |
| A flag in the numbered chain of the roster's records | It would reach late starters by notices, and outlive a `go-on`. But an open order is sent again by the next `provision`, and by any new console's bundle. An interrupted run could then drop all positions days later, in a real fire. Not built. |
| A record that counts wherever it lands | A cut-off console could log it an hour late, and end commands that nobody had previewed. A copy could be sent again. Not built. |
| A record that counts unless a command to a unit lies between | The answer depends on other entries, so a node with a gap cannot tell. Not built. |
| **A record that counts only as the next entry** | Whether it counts is a function of one entry and the authority's key. The judge of commands, the inbox and a stopped node's reader all call that function. A replay lands at another index, and does nothing. |

The last has a cost: the mesh must be quiet for the second or two that the record takes. The tool signs again whenever another entry takes the place, and gives up only if that entry named a unit or a subject. Beside a feed that never pauses it ends with 4, and says so. Drills end in an idle mesh, so we took that.

## Where the past is cut off

The first plan gave the index to `act`, the page and the bridge, and let each drop what was older. Any other reader of the inbox would still have restored the drill's position. So the inbox itself omits those entries, in three lines, and readers need the index only to forget what they have saved.

A `.jsonl` or `.logbook` export stays whole, since it is a copy to import or merge. Cutting those would have made "export the log, then empty the folder" lose data.

## A successor begins one too

A successor's authority is new, so it can prove neither an inherited command nor an inherited incident's record. Without this rule it would have brought a drill's positions back. It also ends two open bugs: a subject that "may be held" was passed on though it was free, and an inherited "close" was carried out only if it was signed, had no expiry and came from a console's log.

This gives something up. A signed "close" that its gate had missed used to be carried out, and a held sector used to stay blocked until it was released. Now `successor` prints both, from the same summary that `new-incident` previews, and the operator gives them again.

## Small fixes beside it

- **The alarm for displaced units** compares each id's enrolment or retirement with the index of the record that made the key in use. It leaves out a unit that was revoked before its swap, which cannot read. An enrolment that lands between the signing of a key and its entry is missed; `revoke` with no id looks again at its end for that reason.
- **`revoke` and seats.** The core already held the key back while a replaced unit and its replacement both ran. With the replacement off there is no twin to notice, so the tool calls the roll, but only if the quorum depends on such seats. The first try reused `/v1/nodes`, whose census may be 40 s old, and compared ages with the tool's clock. That is wrong on a medium that runs fast, so the node now dates the call itself. A mesh of two had an exception that let the key stop it; that is deleted.
- **`--unawaited`** let a zone be confirmed without a gate, after a warning. It is deleted. Units with no topic can still get zones offline.
- **A spare from 2.0.0** is byte for byte a second installation of one bundle, so no node can tell the two cases apart. The upgrade's step, to make it again, cures it, and a test now shows that.
