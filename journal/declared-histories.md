# Histories are declared, not inferred

**The problem.** After a `go-on`, a node inferred which side was the mesh from view numbers that leapt by 100,000, from lists of resumptions, and from dead ends and split notices. Where both sides still had a quorum, both ran on. On twelve processes a cut-off console took `go-on`, and after the heal it and the mesh both accepted commands, with different entries at index 2. Four known issues came from this, and each earlier fix had added a rule.

[Ordering](../docs/maintainers/ordering.md#histories) has the rules that replaced them. [What a new history keeps](what-a-history-keeps.md) has the register's side.

## Which history wins

A model of seven units played the rules on 10,000 seeds before any code, and caught each of 17 removals.

| option | verdict |
| --- | --- |
| The highest serial wins | A working majority halted in 155 of 2,000 harsh runs. One truck, or a forgotten card from a drill, would stop 600 units. |
| **Only a working history counts, and its count must outweigh** | 68 of 2,000, each of which one more `go-on` ends with no loss. |

## How a node moves

This was the main risk, since view numbers recur, and votes, symbols and transfers all go by them.

| option | verdict |
| --- | --- |
| Move each part in place, as before | Every part of the transport would need its own reset, and a missed one mixes two logs' symbols. Not built. |
| Rebuild the whole node, as at a boot | The node does not keep its records, so the host would have to restart it. A console would lose its waiting clients, and the ages of its queued commands. Not built. |
| **A new engine, transport, fork watch and gateway; the services stay** | The services had always lived through a `go-on`. The rest is built by the same lines as at a boot. |

With that, 121 of the 139 stories of going on passed at their first run. Most of the rest tripped the simulator's checker, which did not know that a first node saves entries straight into its log.

A follower waits for its checkpoint in view 0, like an emptied unit that has kept its log. So no state in between was needed, and no node ever holds two frame keys. The plan had it keep its old views until the checkpoint came. It keeps only its last checkpoint, which is all that a further `go-on` needs.

## Proving that a history works

The plan had each call name the asker's boot and slot, and carry the commit point.

- A label is not authenticated, so a forged one can prompt a call for any future slot. That was an open bug already. A call now echoes a challenge that only the mesh's bundles can compute, for one second of one boot.
- The mesh's id was the calls' key, but an IP greeting shows it. The founders' boots are now part of the key.
- A follower would have had to see its new order move twice before it could pass the history on, which is up to 100 s a hop in an idle mesh. A call now says how long ago the order worked, and a follower inherits that. The evidence only ages, so it cannot circle.
- Cards can be put back within 100 s of a drill, and a forgotten unit would still say that the drill works. Evidence must be from after the hearer's boot.

## What we got wrong

- **Emptied units followed only working histories.** After any `go-on`, a power cut with two swapped voters then stopped the mesh for good, since their blank answers are needed for the quorum that would make it work. Neither the plan nor the model had seen that. They now try a paused history, and may go back.
- **The first node waited for a pulse to learn that it works.** Pulses are asked for at most every 10 s, so nobody followed for 15 s. As the only voter it needs only its own vote.
- **The base is not all that the new log shares with the old.** The first node appends what it can prove, and a lost unit may have delivered just those entries. It had to be emptied. A call now asks for the hash at the unit's place, by a second echo.
- **Asking at a falling rate was too slow on one lossy link.** At 40% loss a question and its answer both arrive one time in three, and a unit stood for minutes. It now asks every 3 to 6 s while a history that would move it is said to work. A node also calls as soon as it has moved.
- **Calls of revoked units were ignored,** as split calls had been. But a retired unit still relays, and the fault search found two seeds in which it was another's only neighbour. A thief could have lied about its id anyway.
- **A move dropped a gap's entries, and kept the time at which they were first seen.** The next history's entry at that index was then said to be 17 s old at 5 s. The simulator's age check caught it.
- **A node between two histories has no commit point, and the timekeeper took that for a cut since time began.** It allowed for the drift of such a cut, which in an old mesh is hours, and so did not call itself caught up. The fault search's old counters found it, at seed 158.
- **Two orders two seconds apart halted half a mesh,** since the first had logged a command by the time that the second was heard. A node now refuses to begin a history within 10 s of first hearing of a later one. A narrower race remains, and ends in a halt.
- **A waiver counted blank voters.** The leap of view numbers had marked such a fork. Without it, a waiver needs a majority with disks.

## What it costs

- A history spreads hop by hop, where a decision was flooded. In one simulated run each, all units had followed after 15 s on a grid of 100, 31 s on a grid of 600, and 145 s on a line of 40. A far console waits that long. Passing a history on before its checkpoint has come should be quicker, and is untried.
- A halted unit's events reached no console, a revoked unit could forge calls, and `--abandon-mesh` could fork a wide mesh that worked. [Those are mended](between-histories.md).
- A node whose log has a gap cannot begin a history, except to give up the unfetched end of the one that it has just followed.
